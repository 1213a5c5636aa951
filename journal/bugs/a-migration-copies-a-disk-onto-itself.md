# A migration that copies storage copied a disk onto itself

**Found by** an independent test of the clients, by a model, with libvirt 9.0 and QEMU 7.2, and no fault.

**How it showed.** A VM that also has a local disk can be moved only with `virsh migrate --copy-storage-all`. In 15 of 17 runs the migration failed and the VM lost its disk.
In 5 the disk held an older count than the guest had written and read back.

**Cause.** libvirt mirrors every disk that is neither read-only nor shareable, network disks too. So the source read the disk and wrote it back through the destination's QEMU.
That write is how a host learns that a VM has arrived, so the source was cut off, and the bytes that it had read earlier stayed on top of the guest's newer ones.

**Fix.** `disk attach --libvirt` prints `<shareable/>`. Holds still keep a second writer out.

**Considered.** The host cannot tell a mirror's write from a guest's: both come from the destination's QEMU. The hook is not told the migration's flags.

**Cost.** libvirt makes no external snapshot of a shareable disk. A VM that was defined earlier has the bug until its XML is changed.

**Test.** `test_a_migration_that_copies_storage_leaves_the_disks_alone`.
