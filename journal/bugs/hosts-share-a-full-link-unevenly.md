# Hosts shared a full link unevenly

**Found by** the drills `narrow-nodes-1.5` and `-3`, which missed Jain's index on 10 runs of 24. In the worst, one host's disks got three times another's.

**Cause.** Each host tolerated a queue of 100 ms beyond its own quickest answer. Those differed by 3 to 23 ms, and behind one queue the more patient host won.
The window also rose and fell by a quarter, whatever the queue, and learnt the result a round late. So the queue swung from 60 to 200 ms.

**Fix.** All hosts aim at answers in 75 ms, unless even an unqueued one takes over 25. The window moves in proportion to its distance from that, and gains 1 KiB in every round.

| `narrow-nodes-3`, seed 8 | Jain's index | Light disks' p99 of writes |
|---|---|---|
| Before | 0.969 | |
| The same patience for all | 0.970 | 235 ms |
| **And steps in proportion, towards 75 ms** | 1.000 | 127 ms |
| Towards 100 ms, with disks that stop at 150 | 0.995 | 1,212 ms, and 14 disks changed logs |

The second row did mend seed 10, from 0.961 to 0.993.

**Cost.** A busy disk is held back once its quickest writes take 75 ms, and not 100. That was not tried on real machines.

**Tests.** `SharedQueue`, whose two tests failed before. `narrow-nodes-3` may no longer miss.
