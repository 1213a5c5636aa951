# A trashed disk's backup failed for ever

**Found by** two independent tests, of the API and of backups, by models.

**How it showed.** A job that waited while its disk was removed failed on the name "db (in the trash)". `status` warned, and it could not be cancelled by name.

**Cause.** `find_subject` did not ask whether the disk was gone.

**Fix.** The job is dropped, as that of a disk which skips the trash is. A clone whose image is in the trash waits for no job of that image.

**Cost.** A disk that is restored from the trash lacks that one point.

**Test.** `test_a_disk_in_the_trash_is_neither_backed_up_nor_read`.
