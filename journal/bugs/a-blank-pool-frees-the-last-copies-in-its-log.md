# A node that started without its pool reused a log that had the last copies

**Found by.** An independent test of [the cure for power cuts](a-power-cut-that-kills-a-node-needs-an-operator.md), by a model. 0.8.1 loses the data too.

**How it showed.** One node was on an old copy. Its partner was late, and ran for a while with its pool unmounted. A disk then gave EIO for good.

**Cause.** Only a pool knows which chunks of its log hold its unsettled blocks. A new one pins none.

**First fix, in 0.8.2.** A blank pool waited while its node was unheard and a loss was on record. It was still formatted if it came before a manager had found data missing, or if the partner had only a bad block.

**Fix.** Beside another pool than at its last start, the log's superblock records that its present chunks are to be kept. They are freed once a manager says that the new pool is filled, has no holes, and that no disk may have lost data in its groups.
A pool whose partner is already known to lack blocks [waits](../blank-drives.md), so reads wait too.

**Cost.** A reading of all maps. The log is smaller by those chunks while the pool is filled, and while any disk is known to have lost data. If it was full, hosts use their spare meanwhile. Managers before 0.8.3 never give the word, so the chunks stay until they are upgraded.

**Tests.** `BlankDrives.ALogKeeps...`, `AReadWaitsForThePoolThatHasTheLastGoodCopy`, and `PowerCutWithAnOldPool.TheOtherNodeLeavesItsLogAloneUntilItsPoolIsMounted`.

**After an upgrade.** A log from before 0.8.3 has noted no pool. If its pool was replaced under 0.8.2, its first start keeps the chunks that it finds in use, until no disk is known to have lost data.
If those are nearly all of two logs out of three, writes wait until the disk that lost data is removed. That is still open. With logs of 8 MiB, whose nodes were killed just after many writes,
`AnUpgradedLogBesideAReplacedPoolShouldTakeWritesDespiteALoss` waited on 6 seeds of 30, and on 0 where the logs had noted their pools. A stop in good order was not staged.
Taking a noted salt of zero for "any pool" is unsafe. A log of 0.8.3 beside its first pool notes zero too, and would then give up its blocks to the pool that an earlier late mount left.
