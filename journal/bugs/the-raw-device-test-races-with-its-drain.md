# The test of a raw device raced with its own drain

**Found by.** A run of the cluster tests on a busy machine. It also failed 1 run of 8 before any fix of this release.

**How it showed.** The device held less than the test had written.

**Cause.** Probably that the test wrote while the other drive still had groups, and read the figure before all was destaged.

**Fix.** It waits for both, and asserts the same. It then passed 12 runs of 12, and takes 6 s longer.

**Test.** `tests/cluster/test_drives.py`: `test_a_raw_device_holds_a_log_and_a_pool`.
