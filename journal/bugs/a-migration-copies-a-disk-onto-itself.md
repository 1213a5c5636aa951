# A migration that copies storage copied a disk onto itself

**Found by** an independent test of the clients, by a model, with libvirt 9.0 and QEMU 7.2, and no fault.

**How it showed.** A VM that also has a local disk can be moved only with `virsh migrate --copy-storage-all`. In 15 of 17 runs the migration failed and the VM lost its disk.
In 5 the disk held an older count than the guest had written and read back.

**Cause.** libvirt mirrors every disk that is neither read-only nor shareable, network disks too. So the source read the disk and wrote it back through the destination's QEMU.
That write is how a host learns that a VM has arrived, so the source was cut off, and the bytes that it had read earlier stayed on top of the guest's newer ones.

**Tried, and taken out.** `disk attach --libvirt` printed `<shareable/>`, and the test passed. An independent test of that fix, by a model, then showed that libvirt also leaves such a disk out when it
should be copied. A migration to another pool, or to a local file, exited 0 and ran the guest on zeros, 3 times in 3. External snapshots, and the backup scripts that use them, were refused too.
That punished the right use of the option to guard the wrong one, so it was worse than the bug. I had weighed only the snapshots.

**Considered.** The host cannot tell a mirror's write from a guest's: both come from the destination's QEMU. The hook is told neither the migration's flags nor its disks, and libvirt refuses a destination
whose XML differs in sharing. A hook could refuse an unowned, unwritten disk in another pool, but is not asked about a file. What is left is for the service to tell the host when a VM has really arrived,
which would put it on the path of every migration.

**Fix, in 0.7.0.** That was built after all: see [attachments under libvirt](../libvirt-attachments.md). The destination may not write until the service confirms its arrival,
so the mirror's first write fails after 10 s, and with it the migration. A copy to other disks still works, after `libvirt allow-resume`.

**Test.** `test_a_migration_that_copies_storage_leaves_the_disks_alone`, now with a guest that runs. On 0.6.0 that guest never works again.
