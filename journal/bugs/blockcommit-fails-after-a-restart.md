# `virsh blockcommit` failed once the VM had restarted on its overlay

**Found by** an independent test of attachments, by a model.

**Cause.** The hook attached a backing disk to read, and QEMU was told so at its opening.

**Fix.** Such an attachment is still a reader, but its export is not marked read-only. Its first write makes it the writer, unless another VM has the disk open.

**What that bred.** An independent test found that a VM which had migrated could commit into a base that it shared, and so take it from the other VM: a destination's first write moves the disk. A reader's is now refused while the old host has a client.
And a VM that has pivoted may not have written yet, so no other VM starts as the writer of a backing disk that is in use.

**Tests.** `VmOrders.AVmCommitsIntoItsBackingDiskUnlessAnotherHasThat` and the two after it; `test_blockcommit_works_after_a_restart_on_an_overlay`.
