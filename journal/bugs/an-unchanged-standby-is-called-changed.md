# `import-diff` called a disk changed that had only been exported or snapshotted

**Found by.** Two independent tests of backups, by models.

**How it showed.** A script that exported a standby to verify it could not import the next backup for some seconds, and never if
it kept a snapshot. The advice was a reset, which would have discarded real writes too.

**Cause.** The base had to be the writable layer's parent, and each snapshot puts an empty layer between them.

**Fix.** The check walks up through layers that are empty and fully destaged. The advice names `--force` if the disk has grown.

**Cost.** A read for each such snapshot.

**Test.** `tests/unit/manager/clones_test.cc`: `ADiskThatWasOnlySnapshottedHasNotChanged`.
