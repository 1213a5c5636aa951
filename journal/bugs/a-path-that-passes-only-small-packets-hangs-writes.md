# A path that drops only large frames hangs writes, with health `ok`

**Found by** an independent test of cuts between two parts only, by a model.

**How it showed.** Two of a host's three log nodes were behind a switch with too small an MTU. Writes were never answered, with three sound
nodes to spare. With one such node as the spare, `status` said `ok` though no other node could be stopped.

**Cause.** Everything that judged a node was a small message: renewals, heartbeats and echoes. Appends that timed out only had their connection made again.

**Fix.** Every four seconds a host's echo to a node fills a jumbo frame, and it stays that large until it is answered. So such a node is
reported as unreachable, by the means that a cut one is. A host also ranks last any of its logs that it finds unreachable itself.

**Not chosen.** Counting timeouts of appends, which would say nothing of the spare or of a pool. Padding every echo, which by arithmetic is
ten times the traffic. Leaving the node out altogether: if only its pool's port is closed, its log is still better than none.

**Cost.** 10 KiB each way, to the log and to the pool, every 4 s for each node that a host watches.

**Tests.** `Health.IsNotOkWhileOnlySmallPacketsReachANode` and `Health.WritesLeaveLogsThatOnlySmallPacketsReach`. The simulated link gained a largest packet for them.
