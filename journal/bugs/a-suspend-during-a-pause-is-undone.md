# A `virsh suspend` given while a VM waits for its host is undone

Open, with no fix outside libvirt. No data is at risk.

**Found by** an independent test of VMs and their clients, by a model.

**How it showed.** A VM was `paused (I/O error)`. `virsh suspend` reported success, and the service resumed the VM when the host returned.

**Cause.** libvirt 9.0 does nothing to a VM that is already paused. We looked for a trace of the command: it gave no event, and the reason, the XML, the disks' errors, the contents of libvirt's state file, the VM's log and QEMU's status were the same before and after.

**Rejected.** Going by the time at which libvirt last wrote its state file. That is private to libvirt, and each other cause of a write would leave a VM paused for good.

**Test.** `test_a_suspend_during_a_pause_for_the_host_lasts` is expected to fail.
