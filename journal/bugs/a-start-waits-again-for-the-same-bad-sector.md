# A node's start waited 30 s for the same bad sector again and again

**Found by.** The simulator, in seed 9112625 of f31eab66. Seeds 9103978 and 9106530 met the first wait.

**How it showed.** A log had an unreadable block at the start of a chunk. After a power cut its node stayed down for over 80 s, and a read that needed it was never answered.

**Cause.** A start waits 30 s for read errors to pass, since what it does not find may be overwritten. It reads such a block three times, and waited each time.

**Fix.** A read whose only bad blocks have already outlasted a wait goes on at once. A block that is new gets the whole wait, since a single deadline would pass over a sound block that failed just after it.

**A wrong guess.** Two of the seeds followed a clean `check` with the loss of another log, so I took them for lost data. Nothing was lost: the node had not started yet.

**What stays.** The first 30 s. Meanwhile a command may be refused, since a disk's destage waits for that node. That is the promised answer, but the simulator's operator took it for a failure. It now allows
those two messages while a log has an unreadable block. All disks must still be read whole at the end.

**Test.** `DamageTest.AStartWaitsOnlyOnceForABadSector`.
