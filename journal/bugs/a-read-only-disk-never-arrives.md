# A read-only disk never followed its VM

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** The destination's host restarted during a migration, which succeeded. The VM's CD-ROM stayed on the old host, and its next migration and its restore were refused.

**Cause.** A reader needs no confirmation: its connection takes the disk once the source has gone. QEMU had not reconnected.

**Fix.** The confirmation takes a reader's disk too. The service repeats it while the source is there.

**Test.** `VmOrders.AReadOnlyDiskFollowsAVmThatHasNoConnectionToIt`.
