# A failed write-back of an unpacked image went unnoticed

**Found by.** A reading of the code, by a model.

**How it showed.** It never showed by itself. Linux marks a page clean when its write-back fails, so once it is evicted qemu-img
reads a hole, after the checksum has passed.

**Cause.** The scratch file was never synced, and only a sync reports that failure.

**Fix.** Each unpacked file is synced before it is read.

**Cost.** A packed import waits until its scratch file is on the drive.

**Test.** `tests/cluster/test_image_files.py`: `test_what_was_unpacked_and_did_not_reach_its_drive`. It fails the sync; it does
not stage the eviction.
