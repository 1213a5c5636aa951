# A small log runs short behind a failed node

**Fixed for a slow pool, and rare for a slow link.** Promise 10.

**Found by.** A review of the judges' excuses, by a model. The simulator gave every drill logs of 32 MiB, since smaller ones had failed it.

**How it showed.** With logs of 4 or 8 MiB, 13 of 400 seeds that were made to drill had a write wait 104 to 783 ms. The six that were replayed each had a node with slow drives.
With slow pools left to the larger logs, and half the seeds on those, 3 of 3,000 still failed, by 218 to 883 ms. In one a node was cut off, and in another its network was slow.

**Cause.** Destage waits for the slow node. In the replays the managers called it slow only after 4 to 5 s. A log that holds a few seconds of writes has no credit left by then,
and admission slows the disks. A log of a minute's writes, as the design asks, rides it out.

**Fix.** Destage gives a slow copy up by itself, and stores the segment in another group. It does so once for a segment of up to 1 MiB, and only if all of these hold:

- a log has asked for records that were under 5 s old;
- the copy has taken 125 ms, and eight times as long as another;
- the host has credit for a hedge;
- a healthy group without that node has room, and its pools have lately taken under 50 ms.

With every seed made to drill a node on small logs, 39 of 600 failed before, and 1 of 1,500 after.

**What failed.** Without the 50 ms, `overload-3` gave up 109 copies and fell from 95.3% to 92.9%: in an overload, any pool may be quick once. With them it gives up none.
Until 0.8.2 a copy was given 250 ms. The test below then passed by its three seeds, and failed on 7 of 60. With 125 ms it fails on none of them.
Avoiding the pool for 2 s longer only moved the failures.

**What remains.** That one seed has three copies, logs of 4 MiB and a node with a slow network, and a write waited 124 ms. No copy was given up. I could not stage it
with two copies, at six delays from 30 to 500 ms, so it has no test. Since [another fix](a-small-logs-next-chunk-looks-like-a-rush.md), the simulator drills nodes on small logs too.

**Cost.** Such a segment is sent twice, and its node is asked last for up to 4 s.

**Tests.** `SlowPool.HoldsUpNoWriteToASmallLog`, which failed before, and `SlowPool.IsWaitedForIfNoOtherGroupIsOpen`.
