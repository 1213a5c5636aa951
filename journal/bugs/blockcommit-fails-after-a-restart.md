# `virsh blockcommit` failed once the VM had restarted on its overlay

**Found by** an independent test of attachments, by a model.

**Cause.** The hook attached a backing disk to read, and QEMU was told so at its opening.

**Fix.** Such an attachment is still a reader, but its export is not marked read-only. Its first write makes it the writer, unless another VM has the disk open.

**Tests.** `VmOrders.AVmCommitsIntoItsBackingDiskUnlessAnotherHasThat`; `test_blockcommit_works_after_a_restart_on_an_overlay`.
