# Once guests had filled the file systems under sparse pools, nothing could be freed

**Found by.** An independent test of the pool, by a model.

**How it showed.** Pools of 1 GiB on file systems of 170 MiB. At "105%", `snapshot rm` and trims freed nothing.

**Cause.** A pool reported its configured size until its file system had under 4 MiB left. So the cleaner's reserve never existed,
and a merge must write pages before it frees any.

**Fix.** A pool's capacity is always at most what its file has and what its file system can give, measured every second. It moves in
steps of 1/128 to 1/256, since each change goes to all hosts. On a file system that compresses, a file takes less than it holds, so
the larger of the two counts.

**Cost.** `status` shows a smaller capacity than the configured one where that was never true. Pools on one file system each count
all of its free space, so they see the end coming late.

**Test.** `TrueRoomToItsEnd.ASnapshotIsFreedAfterGuestsHaveFilledTheFileSystems`. The simulator's drives can now have a limit.

## Another file could still take the reserve at a stroke

The reserve was only a part of the file system's free space. Once that was gone, whole disks could be removed, but merges and trims waited.

**Fix.** A pool takes spare space from the file system ahead, with `fallocate`, and uses it last. It is sized so that a pool which is confined to its file still has
the cleaner's reserve and some room for destage. It follows what the pool holds, so a new pool stays sparse and an emptied one shrinks.

**Set aside.** Writing zeros needs no new call, but would write a quarter more at first, and again after each start. Just discarding less protects only a pool
that was once fuller.

**Cost.** A pool's file is larger by 1/16, or by up to 128 MiB while it is small. A start forgets which space that was, and takes as much again for half a minute.

**Limits.** A file system that copies on write keeps no such promise. A node that restarts while its file system is full finds the space only by trying.

**Test.** `TrueRoom.SpaceIsFreedAfterAnotherFileHasFilledTheFileSystems`.
