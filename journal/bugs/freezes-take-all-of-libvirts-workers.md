# A schedule's freezes took all of libvirtd's workers

**Found by.** An independent test with real guests and their agents, by a model.

**How it showed.** A host restarted while 20 guests were getting ready to freeze, and all 22 VMs stayed paused for good. A full pool did the same. With slow guests, quick ones stayed frozen for over 20 s.

**Cause.** The service began a freeze for every order. libvirtd waits for an agent without end, on one of 20 workers, and goes on waiting when `virsh` is killed. A resume or a thaw needs a worker too.

**Fix.** Eight guests of a machine are frozen at a time. Each keeps its place, from the freeze to the thaw, until its agent has answered: `virsh` is no longer killed, so no wait goes uncounted and no second thaw is sent meanwhile.
Thaws of marks that were left over had four more places, [which were too few](hung-agents-keep-other-guests-frozen.md). A guest that gets no place in 25 s is taken unfrozen, with the warning.

**Rejected.** `virsh guest-agent-timeout`: it would change the VM for other programs, and a freeze that has timed out can still take effect.

**Cost.** Eight agents that hang for good leave that machine's other guests unfrozen. A service that restarts does not count the waits of its last run.

**Test.** `test_guests_that_are_slow_to_freeze_leave_libvirt_most_of_its_workers` in `tests/cluster/test_libvirt_freezes.py`.
