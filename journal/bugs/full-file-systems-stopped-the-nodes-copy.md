# Once the nodes' file systems were full, no disk could be removed

**Found by.** An independent test of limits, by a model. The case that copies on write was known, and its test had been [eased](../changed-fault-tests-0.9.md).

**How it showed.** Pools on file systems of 200 MiB, which a guest filled. `disk rm` had not ended after 61 s, where 0.8.4 took 0.1 s.

**Causes.** Every removal must be written to the nodes' copy of the metadata, which could not be written.

1. The copy's room is extents of zeros. The test had moved the pools with `mv`, which leaves holes for zeros, so that room was gone.
2. A file system that copies on write needs new room for any write, and deletion frees none before it has written.

My first guess, and the report's, was that the copy could not grow. `status` said that its pool "cannot be written", which is a write to an extent that it had.

**Fix.** A start allocates the unwritten extents. A write of the copy waits up to 1.4 s for room, as the index's writes do without a limit.
While either waits, the pool gives free space back to its file system: 1 MiB, and twice as much each quarter of a second. A ballast file would be one more thing to keep, and the pool has spare space already.

**Cost.** A node whose copy waits counts as unwritable meanwhile. Another file can take what is given up, and a pool with no free space has nothing to give.
No real file system that copies on write was tried.

**Tests.** `TrueRoom.PoolsThatHaveBeenMovedAreEmptiedOnFullFileSystems` and `TrueRoom.PoolsAreEmptiedOnFileSystemsThatCopyOnWriteThoughNobodyMakesRoom` failed first.
So did `TrueRoom.APoolsIndexWaitsForAFileSystemThatCopiesOnWrite`, which is as in 0.8.4 again. But its file systems stay full whatever is freed, so what now waits there is the copy, and not the index.
The eased form stays beside it for the index, as `SoDoesTheIndexOfTheOnlyPoolThatIsFull`, and also demands that deletion begins.
