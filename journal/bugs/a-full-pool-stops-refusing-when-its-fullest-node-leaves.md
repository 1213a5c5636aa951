# A full pool stopped refusing writes when its fullest node left

**Found by.** `CleaningRoom.APoolThatWasFullStillRefusesWhileANodeIsAbsent`, on 10 seeds of 100.

**How it showed.** Up to 1 MiB of writes succeeded, and the next waited for the node where it should have got ENOSPC.

**Cause.** The absent node's margins left the account with it, and the room did not shrink. For a moment the pool was not full, so the manager forgot that it had been.
The first guess, that only the test was wrong to expect the very first write to be refused, was half of it.

**Fix.** While a node is absent, a pool that was refusing counts as such until its slack is more than the margins.

**Cost.** None.

**Test.** The same. It now stops the fullest node, and lets that little room be used before it expects the refusal.
