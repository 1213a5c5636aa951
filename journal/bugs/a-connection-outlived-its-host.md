# A connection outlived its host

**Found by.** The simulator, in seed 13002731 of 0594c287, which crashed 0.2 s after a host was killed.

**Cause.** A migration's first write waits for the disk's other connections, and held a share of each, its own included. So when the host was destroyed, that connection lived on, and its disk renewed a lease through objects that were gone.
A real host that is killed runs nothing more. One that stops in good order could have met it only as it exited.

**How it was found.** Breakpoints showed that the host's links were never destroyed. A search of the heap for pointers to the disk then found the waiting coroutine.

**Fix.** The wait holds no share while it sleeps.

**Test.** `ScarcityTest.AWaitForAStalledWriteKeepsNoConnectionAlive`, and the break `fence-keeps-no-connection`.
