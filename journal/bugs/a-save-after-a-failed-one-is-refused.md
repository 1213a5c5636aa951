# A save that followed a failed one at once was never restored

**Found by** an independent test of VMs under libvirt, by a model.

**Cause.** The second began before the VM had a new stamp, and the service vouches only for a stamp that one copy of memory has.

**Fix.** libvirt marks a save's file as complete only at its end. So the danger is a libvirtd that dies after that, and whose successor resumes the VM. fanotify names the process that wrote each status, and
saves by one libvirtd now count as one.

**What remains.** By my recollection of libvirt, and untried: a save over an existing file that fails only in its last `close` could leave a complete file, which would then pass.

**Test.** `test_a_save_straight_after_a_failed_one_fits_unless_libvirt_has_restarted`.
