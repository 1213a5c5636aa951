# After a restore, writes were replayed past the disk's size

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Space that was added later was not zeros, and a backup of it restored wrongly.

**Cause.** The open epoch went on after the backup, through a resize.

**Fix.** Such an epoch ends before its first record that lies past the size, or points into a layer that the backup lacks. The
second case was found by reading: the cleaner would have deleted those blocks.

**Cost.** Later writes are dropped with it. All were made after the backup.

**Test.** `tests/cluster/test_restore.py`: `test_logged_writes_come_back_up_to_the_restored_size`.

**Tried.** Clipping each record would leave a state that the disk never had, and packed records cannot be clipped as they are.
