# After a restore, long released records filled the logs

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** No write was answered until `resume-deletion`.

**Cause.** A log wrote its floor only with the next batch, so a start brought back what had been released since. Records of disks
that the backup lacks are kept while deletion is stopped.

**Fix.** A quiet log writes an empty batch when its floor has risen, and a node that is told to stop waits for that. The first
half alone left the find's script failing: settling lets go of the pins only at the very end.

That left a power cut, after which a start brings back all that follows the oldest chunk that the pool had pinned. So a log now notes, in a spare block, the generation before
which it has released everything. Of a disk that the metadata lacks it keeps only what lies from there on.

**Cost.** A stop may take a second longer. A log that lends to its pool writes 4 KiB more each second.

**Still so.** What such disks had not destaged is kept until `resume-deletion`, with whatever was released among it or in the last second. If the log was nearly full of
that at the power cut, writes wait. That is data which a later backup would need, so it is not given up unasked.

Releasing such disks whole was built and taken out. The wait ended, and the other disk's writes then overwrote those records. When the later backup was restored after all, its disk stayed down, and
after `accept-loss` it lacked an acknowledged write (3 of 3 seeds). Without the change that write is there. The room can come only from those records, and only the operator knows whether a later backup exists.

**Test.** `tests/cluster/test_restore.py`: `test_the_logs_are_empty_after_a_restore`, and `RestoredMetadata.KeepsOfALaterDiskOnlyWhatHadNotBeenDestaged`.

**Tried.** On paper: not indexing
what lies before the note at all: a disk that the backup has may need those records. A batch's header has no room for a second floor.
