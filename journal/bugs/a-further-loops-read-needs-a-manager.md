# A read on a further loop needed a manager

**Found by** two independent tests, of packing and of a host's loops, by models.

**How it showed.** With the manager down, an open clone's read of its image closed the connection after 5 s. With the master key missing it got EIO.

**Cause.** Each loop had its own keys. A disk fetched its chain's keys on its own loop, but the first loop unpacks the blocks that clones share.

**Fix.** The loops' rings share one table of keys.

**Cost.** Looking a key up takes a lock.

**Test.** `SeveralLoops.ACloneOnAFurtherLoopReadsItsImageWithoutAManager`.
