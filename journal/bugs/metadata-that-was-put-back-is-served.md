# Metadata that was put back from a copy was served in silence

**Found by.** Recorded in the manual as a limit, and shown by an independent test, by a model.

**How it showed.** With etcd's folder put back and every process restarted, reads gave older bytes, even of later writes, and
health was `ok`.

**Cause.** Going back was seen only from a new cluster id, or from what a running process remembered.

**Fix.** See [../lineage.md](../lineage.md). Each drive remembers the store's last state, and compares before it registers or
reads anything else. Unless a backup was restored, no disk opens until `resume-deletion`.

That left the last second unnoticed. So now a manager answers a commit only once drives in `copies` failure domains have noted its
revision. Commands, new epochs and the release of log records all follow a commit's answer, so one place covers them.

A second gap came from reading the code: a manager that was rolled back together with etcd, under running nodes, served the old state
until a node next looked. A starting manager now asks the nodes what they remember before it records its start.

**Cost.** A read of etcd each second for each drive, and a commit at each manager's start. Each batch of commits waits for a read of
etcd by its manager, and a 4 KiB write on two of three nodes. No guest's request waits for a commit, except behind a takeover or a group snapshot. If too few nodes answer, one batch waits
2 s, and those nodes are then not waited for until they answer again. A manager starts up to 0.5 s later while a node is frozen.

**Still open.** A command that is given while no node answers is known only to etcd. Nothing else keeps state, so the only remedy
would be to refuse every command while the nodes are down, `node remove` included. No guest can have written then.
In a large cluster only three nodes know of the last second, so the alarm waits for one of those to start.

That remedy was built and taken out. A commit to a disk's record was answered only once some node had noted it. With every node frozen, `disk create` then never succeeded (it was stopped after 120 s),
so nothing confirmed was lost. But it also stopped for a manager that was only cut from the nodes: `HoldsUpOnlyOneCommandWhileNoNodeAnswers` failed. Destage and takeovers make the same
commits, and need no more than a manager and etcd today. Exit status 3 in place of the wait would fail a storm's clones outside an outage, against promise 9, and lose the same change.

**Test.** `tests/unit/host/put_back_metadata_test.cc`, `tests/unit/meta/lineage_test.cc`, and `tests/cluster/test_restore.py`:
`test_a_folder_that_was_put_back_serves_no_disk_unasked` and `test_a_folder_that_lacks_only_the_last_moment_is_noticed`, whose case with
every node frozen is expected to fail.

**Tried.** On paper: sending the revision with releases, renewals and deletions, and having the node wait. That is three protocols, puts a drive
write before an epoch's first append, and misses commands. Having each node read etcd when it is asked was built first, and
[slowed failovers](a-frozen-member-delays-the-nodes-notes.md).
