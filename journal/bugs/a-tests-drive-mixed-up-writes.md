# The drive that a test made mixed up concurrent writes

**Found by** CI, once, in `test_a_drive_that_hangs_holds_up_no_reload_or_start[start]`. The output was lost. A model repeated it on a loaded machine, and 2 runs of 40 failed.

**How it showed.** After its restart the node said that the drive held something other than a pool. The pool's superblocks had headers of the log in them, from another part of the same file.

**Wrong guesses.** From reading alone, I suspected the test's 15 s, or ports that the killed node still held. With the bytes in hand, I suspected a buffer of ours that was reused while its write was in flight, which would have been a lost write.

**Cause.** The drive was a FUSE export of `qemu-storage-daemon` 7.2, which stores wrong data when writes overlap in time. fio shows that with no Millpond: 16,384 direct writes of 4 KiB, eight at once, gave 9,469 lines of failed verification.
Through `nbdfuse` they gave none. Only this test reads such a drive back.

**Fix.** The tests make the file with `nbdfuse`. No assertion or limit changed, and nothing in the product. Then 99 runs of 100 passed. In the other, `nbdfuse` was ended by SIGHUP just as the shell that had started the loop exited, which is
what the kernel sends to an orphaned group with a stopped process.
