# After a restore, long released records filled the logs

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** No write was answered until `resume-deletion`.

**Cause.** A log wrote its floor only with the next batch, so a start brought back what had been released since. Records of disks
that the backup lacks are kept while deletion is stopped.

**Fix.** A quiet log writes an empty batch when its floor has risen, and a node that is told to stop waits for that. The first
half alone left the find's script failing: settling lets go of the pins only at the very end.

**Cost.** Records that such disks had not destaged are still kept until `resume-deletion`. After a power cut, so is all
that follows the oldest chunk that the pool had pinned, which can still fill a log. A stop may take a second longer.

**Test.** `tests/cluster/test_restore.py`: `test_the_logs_are_empty_after_a_restore`. Its case with a power cut is expected to fail.
