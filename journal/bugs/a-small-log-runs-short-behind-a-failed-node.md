# A small log runs short behind a failed node

**Open.** Promise 10.

**Found by.** A review of the judges' excuses, by a model. The simulator gave every drill logs of 32 MiB, since smaller ones had failed it.

**How it showed.** With logs of 4 or 8 MiB, 13 of 400 seeds that were made to drill had a write wait 104 to 783 ms. The six that were replayed each had a node with slow drives.
With slow pools left to the larger logs, and half the seeds on those, 3 of 3,000 still failed, by 218 to 883 ms. In one a node was cut off, and in another its network was slow.

**Cause.** Destage waits for the slow node. In the replays the managers called it slow only after 4 to 5 s. A log that holds a few seconds of writes has no credit left by then,
and admission slows the disks. A log of a minute's writes, as the design asks, rides it out.

**No fix was tried,** for want of time. Destage would have to give a slow copy up by itself, well before the managers do.

**Tests.** `SlowPool.HoldsUpNoWriteToASmallLog` is expected to fail, beside `SlowPoolAndRoomyLog.HoldsUpNoWrite`. The simulator's drills of hosts now run on small logs too.
