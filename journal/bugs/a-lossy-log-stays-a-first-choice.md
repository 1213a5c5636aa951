# A lossy log stayed a first choice for 20 s

**Found by** the drill `lossy-link`, on 3 seeds of 12. In the worst, the p99 of writes was 3.5 ms, against 1.2 with the node dead.

**Cause.** Each loss made hosts avoid the log for 50 ms, and that was forgotten before the next. They leave a log only 15 s after the managers have named its link, since a full link looks the same.

**Fix.** Meanwhile they ask it last, unless they are crowded, or other links ail too. That changes no epoch.

**Cost.** What goes round the log is sent to its node at destage, as after any lateness.

**Test.** `Hedging.IsNotNeededOnceALogIsCalledLossy`, which failed before.
