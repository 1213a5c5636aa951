# Hung drives stalled sound ones, reloads and exits

**Found by.** An independent search for tests that fail now and then, by a model. The full queue and the exit were in the project's notes.

**How it showed.** While a drive on FUSE hung, about one other drive in 64 stalled with it. With eight hung, reloads were ignored. A drive
with a full queue put a node's loops to sleep.

**Cause.** Each was a resource that drives shared. io_uring's workers take the writes to files in turn if their inodes have one hash. A
drive's places were checked on the eight threads for computing. With epoll, one file could take all 64 blocking threads, and an exit joined
them. A file system sleeps for a place in the device's queue even when asked not to wait.

**Fix.** `FileCalls` gives io_uring only transfers with `RWF_NOWAIT`, and only while the process has under half of the device's queue in
use. All else goes to blocking threads, at most 32 for each file. Files are opened with `O_NOATIME`. A drive's places are prepared on such a
thread, a reload that meets a new hang looks again, and a loop's end waits one second for them.

**Cost.** Syncs, and transfers beyond half of the queue, change threads.

**Tests.** `HungFiles.*`, `test_many_hung_drives_stop_no_reload` and `test_no_loop_waits_for_a_file`.

**What remains.** Other processes can still fill a device's queue. The kernel itself waits to close a file on a hung FUSE server, so a
process that has one open cannot finish its exit.
