# A disk that kills hosts got more of them

No disk is known that crashes a host, so the tests kill them.

**Found by** a model's reading of the project's notes. It is what [an earlier fix](a-restart-forgets-a-disk-that-kills-hosts.md) left.

**How it showed.** Managers that restarted between a failover and the next death lost count. And a host that restarted took all its disks back at once, whatever they had done, so one disk could keep the others down for good.

**Cause.** Until a hold began, the count was only in the memory of the manager that gave the order. Hosts counted nothing.

**Fix.** A claim from a dead host puts the count and the time into the disk's entry in its owner's list, in the commit that it makes anyway. A manager that did not order that takeover judges it from the entry,
and from when the logs last heard the host. A host that has crashed judges its own last run from the entry, and holds disks back by the same rule.

**Rejected.** Counting every restart: three quick kills or restarts by an operator would then stop every disk of the host for 10 s or more. So a fatal signal leaves a file beside the socket, and only that counts.
Clearing the count after 10 s of service would cost a commit for each disk, where the time costs none.

**What stays.** A host that is killed for its memory leaves no file, and takes its disks back at once. A host's own holds are in its log and its refusals, and not in `status`.

**Tests.** `Failover.ManagersThatRestartInTheMiddleKeepTheCount`, `CrashingHost` and `test_only_a_crash_leaves_a_note_for_the_next_run`.
