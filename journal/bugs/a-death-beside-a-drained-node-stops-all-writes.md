# A node's death beside a drained node stopped all writes

**Found by.** An independent test of the core, by a model.

**How it showed.** One of three nodes was drained, as the manual advises for replacing a log, and another died. Writes stopped once the logs were full, though two nodes answered, and `status` advised adding a node.

**Cause.** Hosts use a draining node's log and groups as a last resort. But a drained node has no group, and repair gave it none, so nothing could be destaged.

**Fix.** Repair sets a drain aside while the absence of other nodes leaves too few failure domains. The node gets groups, and after the repair delay the lost copies. Giving it only new groups would have
left the old data on one copy. The drain goes on once there are enough nodes again.

**Cost.** A node that was drained may hold data again, and `node remove` then refuses it until that has moved.

**Test.** `NeededDrainedNode.StandsInForOneThatIsDownAndIsEmptiedAgainAfterwards`.
