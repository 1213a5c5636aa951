# A node that started without its pool reused a log that had the last copies

**Found by.** An independent test of [the cure for power cuts](a-power-cut-that-kills-a-node-needs-an-operator.md), by a model. 0.8.1 loses the data too.

**How it showed.** One node was on an old copy. Its partner was late, and ran for a while with its pool unmounted. A disk then gave EIO for good.

**Cause.** Only a pool knows which chunks of its log hold its unsettled blocks. A new one pins none.

**Fix.** A blank pool is not formatted while its node is unheard and the cluster's record says that data is missing. One that is really lost, beside sound partners, is still filled unaided.

**Still so.** It is formatted if it comes before a manager has found the data missing, as within the repair delay, or if the partner has only a bad block. Reads then give EIO until the real pool is back,
and unsettled blocks are lost once the log wraps. Closing that takes a reading of all maps before any blank pool may start.

**Test.** `PowerCutWithAnOldPool.TheOtherNodeLeavesItsLogAloneUntilItsPoolIsMounted`.
