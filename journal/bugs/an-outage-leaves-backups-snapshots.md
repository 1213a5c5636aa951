# An outage left the snapshots of backups for ever

An independent test of backups, by a model, found it. Three backups waited for the bucket, and a fourth overtook them. Their snapshots stayed, and kept `disk rm` from working.

**Cause.** Only the snapshot of the last newest point was ever removed.

**Fix.** The disk's record of its last backup lists the overtaken ones, and they go with the next backup or the disk. Removing each at once would have made its waiting command report a failure.

**Test.** `test_the_snapshots_of_backups_that_waited_go_with_the_next`.
