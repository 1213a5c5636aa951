# Sharing full links and reads between tenants

Windows were left out of 0.9.0 as released. Reads got a tenth of their share, one drill had to be expected to fail, and none of it had run on real processes.
Their code is in commit 9c983e1d. Tenants' shares of the logs' credits stay. [Fair queues](fair-queues.md) have since taken their place.

Credits divide a log's room between tenants. When a link gave out first, a tenant with 3 busy disks got 0.03 of what one with 100 did, for writes
([tenants.md](tenants.md#full-links-tried-and-taken-out)) and, as new drills showed, for reads. A model tried the following. Every figure is from the
simulator; none of it has been timed on real processes.

## Windows, not rates

The earlier attempt granted a rate, and failed because a log cannot tell whether reads or writes make a queue. A queue that serves in order of arrival gives each
tenant throughput in proportion to its bytes in flight, so bounding those needs no estimate of the link. Each tenant has a window for writes and one for reads that miss
the cache: 25 ms of all tenants' traffic, times its weight. Logs sum their hosts' reports, and divide a tenant's window among its hosts.

| Variant | 3 hogs against 100, writing | p99 in ms on logs that take 30 to 40 ms with no queue |
|---|---|---|
| No windows | 0.03 | 80 |
| The final window at once, widened by the speed that was lost | 0.94 | 2,982 |
| Begin wide and shrink; after a loss of speed, double and rest 10 s | 0.72, and 0.87 of the links | 147 |
| Count a loss only if the bytes in flight fell too; rest from 1 s | 0.94 to 0.96 | 358 to 603 |
| Also deal none until requests have averaged 0.1 s for a second; rest from 4 s (kept) | 0.82 to 0.97; 1.00 on links with endless queues | 79 to 80 |

The last condition is what protects the storm: one that keeps up never meets a window. A cluster of one tenant tests one flag for each write and each miss, and sends nothing more.
On logs of 70 to 90 ms, where windows are tried and taken back, the p99 was 656 ms, and 629 and 1,032 ms without them.
Writes got 0.92 to 0.98 of the links on four runs, and 0.89 to 0.99 without windows.

## Reads

| Reads fill | 3 hogs against 100, before | Now | Weight 2, due 2 | Links busy |
|---|---|---|---|---|
| The hosts' links | 0.03 | 0.78 to 0.85 | 1.75 to 1.79 | 99% |
| The nodes' links | 0.04 | **0.07 to 0.11** | 0.22 to 0.49 | 90% to 99%; 94% before |

On the nodes' links the speed swings by over a tenth, which reads as a loss, so the windows stay wide. Bearing a loss of 30% gave shares of 0.24 to 0.80, but 5% to 43% fewer reads,
and was dropped. The guess is that hosts turn away from a slow node together (`pool.slow_node_avoided`), so only a long queue keeps the other links busy. Reads would first have to be spread
by each node's queue. `drill tenants-reading` is expected to miss.

## Found on the way

On links with endless queues, two seeds of three carried only 0.54 and 0.59 of their capacity, also without windows. With repair put off they carry 0.99, so the image's third copy
seems to take the rest. `tenants-on-deep-links` puts repair off, as `shallow-links` does. With it on, those two seeds' shares stayed at 0.04 and 0.05.

## One seed still misses

Once the nodes kept a copy of the metadata, `tenants-on-links` gave the small tenant 0.35 on seed 1, and used 0.88 of the links where it must use 0.9. Seeds 2 to 5 gave 0.83 to 0.97, and used 0.93 to 0.98.
The cause was not found. The seed and the limits stay, so the drill is expected to fail, as it was before the windows, when it gave 0.03.
