# Metadata that was put back from a copy was served in silence

**Found by.** Recorded in the manual as a limit, and shown by an independent test, by a model.

**How it showed.** With etcd's folder put back and every process restarted, reads gave older bytes, even of later writes, and
health was `ok`.

**Cause.** Going back was seen only from a new cluster id, or from what a running process remembered.

**Fix.** See [../lineage.md](../lineage.md). Each drive remembers the store's last state, and compares before it registers or
reads anything else. Unless a backup was restored, no disk opens until `resume-deletion`.

**Cost.** A read of etcd each second for each drive, a 4 KiB write when the revision has changed, and a commit at each manager's
start. A copy that lacks only the last second before a power cut is not noticed.

**Test.** `tests/cluster/test_restore.py`: `test_a_folder_that_was_put_back_serves_no_disk_unasked`, and
`tests/unit/meta/lineage_test.cc`. `test_a_folder_that_lacks_only_the_last_moment_is_noticed` is expected to fail.
