# The resume service left a migrated VM paused, and resumed a suspended one

**Found by** an independent test of VMs and their clients, by a model. The second showed while the first was being fixed.

**How it showed.** The destination's host restarted during `virsh migrate --live`, and the VM stayed `paused (user)`. And a VM with an I/O thread, suspended while its host hung, ran again when the host had restarted.

**Cause.** The service went by libvirt's reason for the pause. That is `user` if a request fails just as a migration ends. It is `I/O error` if a request fails while `virsh suspend` waits for an I/O thread.

**Fix.** Of a VM with either reason, all of whose failed disks are ours, the service asks QEMU: `query-status` says `io-error` or `paused`, whichever came first.

**A wrong guess.** That a VM which a user suspended has no failed disk, so `virsh domblkerror` would tell. With no I/O thread, the suspend above gives `paused (user)` and a failed disk, just as the migration does.

**Cost.** One more `virsh` for each resume, and libvirt marks the VM as tainted by a monitor command.

**Tests.** `tests/cluster/test_libvirt.py`: `test_a_vm_is_resumed_that_libvirt_wrongly_says_a_user_paused`, `test_a_suspended_vm_is_not_resumed_although_a_request_fails`. With the real race, 0.5.0 left the VM paused at the first migration, and the fix at none of ten.
