# A removed node was listed again

**Found by.** The simulator, in seed 13003568 of 0594c287. It was known issue 58.

**How it showed.** A node was drained and removed, and still ran when the metadata was recovered. It registered again, not draining.

**Cause.** After a recovery a node that is not listed takes itself for forgotten. Nothing told that from having been removed.

**Fix.** `node remove` records the node's run, and that run does not register again. The node could have remembered that it saw itself go, but etcd may be lost before it does. It costs one small record for each name.

**Test.** `ChangedHolders.ANodeThatWasRemovedWhileItRanIsNotListedAfterARecovery`.
