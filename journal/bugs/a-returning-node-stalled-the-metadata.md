# A node that returned stalled the metadata

**Found by.** An independent test of limits, by a model.

**How it showed.** A node missed 180,000 snapshots. After its return an opening took 21 s, and a member of etcd grew to 4.7 GB.

**Cause.** Each manager had two members replay all that the node lacked, with no flow control.

**Fix.** A gap of over 200 revisions that the manager's feed lacks is not replayed. The node is filled, which one manager does, a page at a time. The changes since its own fill a manager replays however many they are, or slow fills would never end.

**Not chosen.** To fill from the follower's memory. One reading of etcd is cheap enough now, and the copy stays independent of the follower.

**Cost.** After the managers' restart, a node that has missed a few hundred small changes is sent all records.

**Test.** `HistoryTest.AHolderThatReturnsHasEtcdReplayNoMoreHoweverMuchItHasMissed`, with 300 and 3,000 changes. It fails without the bound. [Measurements](../many-records.md).
