# A machine let new clients in while an old VM ran, if either had a token

**Found by** a review of the simulator's judge against promise 3a, by a model.

**Cause.** A token tells the two apart, so the bar had been left out. The promise has no such exception.

**Fix.** A newcomer with a token obeys the bar, and a local QEMU that lost the disk with a token raises it until it exits. `disk attach` lifts that by
forgetting the QEMU: pardoning the entry would let its token in on other hosts.

**What is left.** A remote or proxied VM with a token raises no bar, since its exit cannot be seen, and no token's bar passes to the next disk of the name.
The old VM itself is refused in each case.

**Test.** BarringTokens, in tests/unit/host/fencing_test.cc.

**Tried, and taken out.** Every taken token barred its host until `disk attach` named that. `Tokens.ARemoteVmThatLostItsDiskShouldBarItsMachine` was met, and 100 seeds of the simulator passed. But it broke the
usual recovery: after a remote client was killed and `disk detach --force` was run, a new VM was served once, and then refused for the dead client's sake. By reading, an older manager could not lift such a bar either.
Barring only for a hold that was taken while it stood, once every manager is new, has not been tried.
