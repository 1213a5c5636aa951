# A save had the stamp of the run before

**Found by.** The design of stamps, which left it as an assumption.

**How it showed.** By reading: the service hangs as a VM is restored, the VM writes and is saved, and the disk is rolled back to the first save. The second save then fits.

**Cause.** A VM starts with its save's stamp, and only the service replaces that.

**Fix.** The commit that opens a disk notes which stamp the VM has inherited. A rollback leaves that stamp out, unless the service has vouched that the VM had its own before any copy of its memory, or the VM stopped without a write.

**Rejected.** Holding the first write until the new stamp is in place: a save waits for that write, and the stamp waits for the save. Taking the stamp out in the hook `restore`: a fault there makes libvirt 11.3 delete a managed save.

**Cost.** One more commit for each disk at a restore.

**Test.** `VmOrders.NoRollbackMakesAStampFitThatALaterRunMayHaveBeenSavedWith`.
