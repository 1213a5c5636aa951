# A trashed disk's snapshot opened by its printed name

**Found by** reading every look-up for what it does with the trash, by a model.

**How it showed.** A schedule's snapshot goes to the trash with its disk. A name that had been printed for it still opened it, though nothing in the trash may be opened.

**Cause.** A printed name outlasts a rename, so a host that does not find the disk searches all snapshots. It did not ask what had become of the disk.

**Fix.** It reads the disk's record, and refuses one that is gone. The name works again once the disk is restored.

**Test.** `test_a_disk_in_the_trash_is_neither_backed_up_nor_read`.
