# A copy-on-write file system that was full for a moment failed a log until its node restarted

**Found by.** An independent test of users' reports about other systems, by a model.

**How it showed.** On btrfs, or XFS with a reflink, writes hung for good after room had been made, and `status` said that the drives had failed.

**Cause.** The log and the pool's index write their blocks out beforehand, and took any later error there as final.

**Fix.** Both use `WatchedFile::rewrite`, which repeats a write that got ENOSPC until it lands. Meanwhile the node is `full`, and
hosts use other logs. A sync that fails is still final, since nothing says what it lost.

**Test.** `TrueRoom.NodesOutliveAFullFileSystemThatCopiesOnWrite`, `TrueRoom.APoolsIndexWaitsForAFileSystemThatCopiesOnWrite`.
The tester's script passes on XFS. It was not run on btrfs.
