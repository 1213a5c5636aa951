# A VM in post-copy got an error while its confirmation was late

**Found by** a comparison of the manual's promises over time, by a model.

**How it showed.** With the destination's service down for 10 s, the guest's first write got EPERM.

**Cause.** That error is for a migration that copies a disk onto itself. It was given whenever the source still had the disk open, as it has in post-copy.

**Fix.** The destination first asks the source's host. Unless that answers that libvirt has not stopped the source, it closes the connection, and the guest sends the write again.

**What remains.** With both services down, nothing tells post-copy from such a copy.

**Test.** `VmOrders.AVmInPostCopyGetsNoErrorWhileItsConfirmationIsLate`.
