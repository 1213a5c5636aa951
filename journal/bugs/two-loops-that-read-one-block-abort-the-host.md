# Two loops that read one block aborted the host

**Found by** two independent tests, of packing and of a host's loops, by models.

**How it showed.** One client read a disk on a further loop, and another read its snapshot. Within seconds the host failed a check in `CachedReader::read_with`.

**Cause.** That function asks the shared cache for blocks, and then how many it lacks. Each call takes the lock anew. If another loop inserted the blocks in between,
none was lacking, and the reader asked a node for no blocks. Every access had its lock, so ThreadSanitizer saw nothing, and the simulator never interrupts a thread.

**Fix.** The reader looks again if its first block has come meanwhile. The cache's other callers were read for the same mistake: each takes an answer as a hint, or makes one call.

**Why no test saw it.** The hosts of the real tests were so small that they had one loop. With `MILLPOND_TEST_LOOPS` they now have three, and a second disk is on another thread.

**Test.** `SharedCache.AReadGetsABlockThatAnotherThreadInsertsMeanwhile`, with two real threads. It aborted at the same check.
