# Two long-dead nodes barred a recovery

**Found by.** An independent test of the metadata, by a model, on real processes.

**How it showed.** Nodes in two domains had died and been rebuilt, and health was `ok`. Then etcd was lost. The recovery was refused, `node remove` needed etcd, and `--force` cut off every VM.

**Cause.** Every listed node counted as a possible holder, and rightly: nothing kept one that returned from holding the copy.

**Fix.** Managers write off a node that is down and in no group. It is then no [voter](../voters.md), and no recovery waits for it. To leave such nodes out with no record would have been unsound.
It takes level 8, which a cluster does not reach while it lists a dead node of 0.9.0.

**Test.** `ChangedHolders.NodesThatWereRebuiltElsewhereHoldUpNoRecovery`.
