# A migration from a host of 0.9.0 left each side some of a VM's disks

**Found by.** An independent test of [the fix that caused it](a-migration-without-libvirt-splits-a-vm.md), by a model.

**How it showed.** The destination's host restarted before the VM's first write. That write took one disk. The destination could not open the other two until the source exited, and the source went on writing them.

**Cause.** The destination moves all the records by itself, and the older owner hears nothing of that. A drive that was connected then asked for its disk as a migration's. One that reconnected found its attachment active, and asked as a stranger.

**Fix.** An attachment to which the disk's last migration has moved names that migration when it asks.

**Cost.** None. A source on 0.9.0 can still write a disk until the destination has taken it, as it could before.

**Test.** `WholeVmsMovedUnaided` in `tests/unit/host/whole_vms_test.cc`.
