# Three seeds that were the simulator's errors

**Found by.** 20,000 new seeds at b6ab2e1.

| Seed | How it showed | Cause | Now |
|---|---|---|---|
| 3010173 | A new guest got EPERM with "no other writer" | A proxied destination of a migration had become the writer when its source exited, and was killed before it wrote. Its hold rightly stood | A migration's destination counts as a rival on its host, written or not |
| 3010846 | The same | `disk detach` with no force succeeded while the holder's host was dead, and left the hold, as promise 3c asks. The judge took every detach to end all holds | A plain detach counts only if no fault came within 3 s of it |
| 3018268 | A node never came up | `wipe` emptied only the pool of a node that had never registered. That rightly waits for an operator to wipe its log | The fault wipes the log too |

The first two pass with the same trace as before. A wrong guess about the second: that a `disk migrate` had ended the excuse.

**Tests.** `TunnelTest.OneThatNeverWroteIsARivalOnlyWhereItMigrated` and `SoDoesAPlainDetachUnlessItsHostMayHaveBeenSilent` each plant a violation beside what is now allowed.
