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

**Test.** `TrueRoom.ASnapshotIsFreedAfterGuestsHaveFilledTheFileSystems`. The simulator's drives can now have a limit.

**Left open.** Another file can still take the reserve at a stroke. Then whole disks can be removed, but merges wait until room is
made on the file system. Allocating the reserve in the file was not tried.
