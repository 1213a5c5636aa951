# A member with another cluster's folder deadlocked the roll call, or drew the others in

**Found by.** An independent test of set-up and restores, by a model. The second case was a lead from reading.

**How it showed.** With one disk from before a restore, two members ran under different cluster ids and the third waited for them.
A one-member cluster's folder had a quorum by itself, which the others joined.

**Cause.** The roll call compared terms and indexes across clusters, and a restore starts them afresh.

**Fix.** Answers carry the cluster's id. Only members of one cluster are ranked, a member waits unless its own cluster has the
most of those that it hears, and one with data joins another cluster only if most of the configured members vote in it.

**Cost.** With one restored member, one old one and one empty, none starts until the restore is finished.

**Test.** `tests/unit/etcd/member_test.cc`: `OneWithAnotherClustersFolderDrawsNobodyIn`, and `tests/cluster/test_etcd.py`:
`test_a_member_with_a_disk_from_before_a_restore_rejoins`.
