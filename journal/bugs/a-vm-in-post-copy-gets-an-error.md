# A VM in post-copy got an error while its confirmation was late

**Found by** a comparison of the manual's promises over time, by a model.

**How it showed.** With the destination's service down for 10 s, the guest's first write got EPERM.

**Cause.** That error is for a migration that copies a disk onto itself. It was given whenever the source still had the disk open, as it has in post-copy.

**Fix.** The destination first asks the source's host. Unless that answers that libvirt has not stopped the source, it closes the connection, and the guest sends the write again.

**With both services down,** that host could not answer. But libvirt's status shows whether a migration copies storage at all. The hook now tells its host if it does not, and then no write is refused.
Under libvirt 11.3, with both services frozen for 25 s, a guest of 0.8.2 got errors, and with this it got none.

**What remains.** A post-copy migration that also copies local disks, or whose VM has a token, still needs one of the services.

**Tests.** `VmOrders.AVmInPostCopyGetsNoErrorWhileItsConfirmationIsLate`, the one after it, and `test_a_guest_writes_during_post_copy`.
