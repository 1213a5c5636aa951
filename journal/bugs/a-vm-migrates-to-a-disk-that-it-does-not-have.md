# A VM migrated to a disk that it no longer had

**Found by.** The manual admitted it of a VM with no stamp. An independent test of clients, by a model, found the rest.

**How it showed.** After `virsh blockcopy --pivot`, a migration or restore with XML from before went back to the old disk, and the guest lost its writes since.

**Cause.** A VM that had closed a disk counted as stopped, which passed for a migration too. One with no stamp was not checked at all.

**Fix.** A migration's source must have an attachment. With no stamp, that must be one that came by name, as under 0.6.0. A save is vouched for only to the disks that the VM had then.

**Cost.** Copying a VM in from files by a migration takes `allow-resume`.

**Tests.** `test_a_vm_does_not_go_back_to_a_disk_that_it_has_left`, `test_a_save_with_no_stamp_is_restored_only_if_that_is_allowed`.
