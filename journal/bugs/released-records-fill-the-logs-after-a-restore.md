# After a restore, long released records filled the logs

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** No write was answered until `resume-deletion`.

**Cause.** A log wrote its floor only with the next batch, so a start brought back what had been released since. Records of disks
that the backup lacks are kept while deletion is stopped.

**Fix.** A quiet log writes an empty batch when its floor has risen.

**Cost.** Records that such disks had not destaged are still kept until `resume-deletion`.

**Test.** `tests/cluster/test_restore.py`: `test_the_logs_are_empty_after_a_restore`.
