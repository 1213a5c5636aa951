# A VM that was migrated while it waited for its host stayed paused

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** The VM was `paused (I/O error)` as its migration began, and `paused (user)` for good at the destination.

**Cause.** QEMU carries its state `io-error` over, but not which disk failed. The resume service left a VM with no failed disk alone.

**Fix.** If no disk has failed and the VM has a disk of ours, the service asks QEMU, and resumes the VM if it says `io-error`. If the trouble was another's, the VM should pause again with the disk marked, which the service leaves alone as before.

**Cost.** The service now asks about every suspended VM that has a disk of ours, so libvirt marks those as tainted too.

**Test.** `tests/cluster/test_libvirt.py`: `test_a_vm_is_resumed_that_migrated_while_it_waited_for_its_host`.
