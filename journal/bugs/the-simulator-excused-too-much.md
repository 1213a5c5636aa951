# The simulator excused too much

**Found by.** A review of the changes to the simulator's judge in 0.4.0, by a model that wrote none of them.

| Excuse | Before | Now |
|---|---|---|
| EPERM after a guest was killed behind a tunnel | For the rest of the run | Until force, a detach, a restore or another's write has surely taken its hold |
| Force in the last audit | For any token that the cluster still listed | By the same rule, from the history alone. The audit has forced an attach before, so it almost never applies |
| A barred host | Not judged if either client had a token | Judged, unless the old client is behind a proxy, and so is not of that machine. No attach lets the old client itself back, which 0.3.0 had allowed |
| A hold after a goodbye | No deadline, and forgiven if the host died at any later time | 3 s with no fault |
| Health, in a pool that may fill | Any, if `status` spoke of room | Only `degraded` |
| A refused write | Could take effect | Not if it is of up to 256 KiB |

Guests that have not written now flush before their goodbye, as QEMU does, so their holds are judged too.

`Barring.AHostThatCannotAskOpensNoDiskUnderANameThatItHasLost` had been changed to give the order of an older manager, since a held
disk can no longer be renamed. That is as strict about the host. A second test now does the whole rename. It passes without the manager's
order too, because a host that knows a hold to be suspended opens nothing for it from memory.

The drills `slow-pool-10`, `narrow-nodes-3` and `overload-packed` were not run by `make test`, because each misses one target. They now
run, and every other target of theirs counts. The last gives 94.9% to 97.1% by the seed, against 95%, so it may miss by 2%.
The first two were required to miss, but each meets its target on some seeds, so they too may do either, within a bound. In one run of
`slow-pool-10` that missed, reads took 2 ms for 14 s: too little to be hedged. Jain's index in `narrow-nodes-3` has been as low as 0.95.

**What it found.** Promise 3a's bar on a machine was not kept where either client has a token. It now is, unless the old one is remote or behind a proxy: see `BarringTokens` in
`tests/unit/host/fencing_test.cc`. Of 6,000 seeds, one left a hold to a tunnelled guest that had hung up during its opening, and in
one a forced attach succeeded and took nothing, because it shared a guest's opening. Two more were the simulator's own error: it mounted late
the pool of a drive that had not yet registered, and called it a failure that the drive stopped. That refusal is right, since a stand-in with
the same id could take data which the mount would hide. Such a pool is now mounted in time. Another was the judge's: a host that is
stopping closes a connection without reading its goodbye, and only a death had counted as losing one.

**Test.** `tests/unit/sim/checker_test.cc` plants each of these but health's.
