# A snapshot fitted the save of a VM that wrote after it

**Found by.** One of 3,000 seeds of the simulator, by a model.

**How it showed.** A VM hung up with no goodbye, and a snapshot was taken before it came back. It wrote on, and was saved. After a rollback to that
snapshot its save was resumed, on contents older than its memory.

**Cause.** A VM that becomes idle is listed as stopped, since that is also how one looks that is being killed. The snapshot copied the list.

**Fix.** A snapshot leaves out the VMs whose attachment is still live. The hook's release erases that, so a snapshot after a save still fits it.

**Rejected.** Listing a VM only when its attachment is erased. An idle one would then have to note every later loss of writes, as active ones do.

**Test.** `OpeningRaces.ASnapshotBetweenTwoConnectionsOfAVmDoesNotFitItsSave`, which fails without the fix.
