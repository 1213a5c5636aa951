# A crash stored keys in a core file

**Found by.** An independent test, by a model. The manual had admitted the case of swap.

**How it showed.** With `systemd-coredump`, a manager's core had the master key, and a host's had a guest's text.

**Cause.** The roles set the limit on core files to zero. It does not bind a handler that the kernel pipes cores to.

**Fix.** Hosts and managers clear `PR_SET_DUMPABLE`. The units also set `MemorySwapMax=0`, which was not run under systemd.

**Cost.** Only root can attach a debugger to them or read their `/proc/PID/fd` and `io`. So a storm that another user runs shows no traffic or device bytes for those two roles.

**Test.** `test_a_crash_leaves_no_core_file_whatever_the_limit`.
