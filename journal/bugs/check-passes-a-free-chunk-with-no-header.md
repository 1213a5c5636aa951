# `check` passed a log whose free chunk had no header left

**Found by.** The simulator: seeds 9007393 and 9009988, of 10,000 new ones at ae211bd6.

**How it showed.** The first and last blocks of an unused chunk went bad. `check` was clean. Another node's log was then wiped in a power cut, and a disk stayed down for lost writes, though every record was sound.

**Cause.** A start cannot tell that a chunk with no header was free, so it calls the log damaged. `check` read only chunks in use.

**Fix.** The running log does know. `check` and the scrub read a header of each free chunk, and pre-write one that has none. The chunk is kept from the writer meanwhile, by a task that outlives a cancelled `check`.
Two kinds are passed over: a chunk that a start would still follow to the head, and any while the log counts as damaged, since it may be the only evidence.

**Wrong guess.** That one bad sector did it. The offsets in both seeds were the two ends of one chunk.

**Cost.** One block is read for each free chunk. No request's path changed.

**Test.** `Checking.AfterItAFreeChunkWithTwoBadEndsCastsNoDoubtOnItsLog`, seen to fail without the fix. Both seeds now reach the new path, and pass.
