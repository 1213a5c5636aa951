# Of two VMs that share a read-only disk, the second cannot migrate

Open. It runs on where it is.

**Found by** a trial of attachments under libvirt: see [attachments-tried.md](../attachments-tried.md).

**Cause.** A disk has one migration at a time, and the first VM's lasts while the second has the disk.

**Tried.** A second reader joined the migration to the same host, and the disk's move made both active. Both VMs then migrated and kept the disk, also from a host of 0.8.2.

It was left out because, by a reading, calling off either VM's migration would cut off the other, which may be running. That is worse than a refusal. Each reader needs a migration of its own, which would also allow a third host.

**Test.** `test_two_vms_that_share_a_read_only_disk_both_migrate` is expected to fail.
