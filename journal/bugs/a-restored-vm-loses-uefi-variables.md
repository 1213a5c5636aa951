# A VM from before 0.8.1 can still lose UEFI variables

Open.

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** A VM with its variables on a disk, and no `<reconnect>`, was saved under 0.8.0 and restored. After a restart of its host, a variable that the guest had stored was not on the disk.

**Cause.** The hook refuses such XML only at a boot.

**Why it stays.** One line would refuse the restore too. But VMs that were running or saved must go on after an upgrade, and migrating one away is how its host is restarted safely. Its next boot is refused.

**Tried.** A hook that adds `<reconnect>` to the XML of a restore. For a disk, libvirt 11.3 then gave QEMU the delay. 9.0 dropped the element, and it is only before 9.2 that such a VM cannot have one already.
There QEMU fails the write by itself, so no host can help.

**Test.** `test_no_vm_is_restored_with_uefi_variables_that_a_restart_would_lose` was expected to fail.

**Since.** The hook refuses this: see [libvirt-refusals.md](../libvirt-refusals.md).
