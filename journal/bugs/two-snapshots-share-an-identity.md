# After a restore two snapshots shared one identity

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A standby took a new snapshot for one that it had, and later backups restored to wrong bytes.

**Cause.** The identity was the layer's id, which is drawn long before the snapshot, and so was in the backup.

**Fix.** It is drawn when the snapshot is taken.

**Cost.** None. Older snapshots keep theirs.

**Test.** `tests/cluster/test_restore.py`: `test_a_snapshot_after_a_restore_has_an_identity_of_its_own`.
