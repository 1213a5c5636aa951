# An old host's mark on the source calls a migration off

**Symptom.** In a half-upgraded cluster, a VM that migrated from a host of 0.6.0 to a new one killed the new host with SIGSEGV at its first write, and again after each restart.

**Cause.** When 0.6.0 gives way, it ends the source's hold and writes the migration's id into it. The new code read that field as "the migration that this attachment was made
for", so when it ended the source once more it called the migration off. That ended the destination too, and `finish_migration` followed a null pointer to it. Had the source's
QEMU exited first, tidying its pin would have done the same with no crash, and left the running VM with no disk.

**Fix.** Only an attachment that has not ended calls its migration off.

**Beside it.** Two more faults showed in the same test. With a manager of 0.6.0, `disk migrate --qemu` printed nothing and exited 0, so the destination started with no disk:
the command now asks such a manager to attach, as its users did. And for a destination of 0.6.0, `--token` printed a plain name, which that host refuses to a proxy.

**Test.** `tests/cluster/test_upgrade.py`: `test_a_vm_migrates_between_old_and_new_hosts`, all four of whose cases failed. Found by a model.

**Lesson.** Keeping the numbers of a record's fields does not keep their meanings. Only the old program, run for real, writes what it really writes.
