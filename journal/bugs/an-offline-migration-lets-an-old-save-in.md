# `virsh migrate --offline` let the restore of an old save take a running VM's disk

**Found by** an independent test of VMs and their clients, by a model.

**How it showed.** Within two minutes of the offline migration, `virsh restore` on the other machine succeeded. The running VM paused for good, and the
restored one wrote to the disk from its old memory.

**Cause.** The hook's leave is [for a QEMU with `-incoming`](an-offline-migration-lets-a-second-start-in.md), which a restore has too.

**Fix.** At libvirt's `restore` event the hook refuses if a disk has a leave for this machine's host, and a client holds it on another. Without a leave the host refuses, as before.

**Rejected.** Withdrawing the leave there. libvirt calls the hook before it looks whether the VM is active, so a mistaken restore could cut off the destination of a real migration.

**Cost.** One question to a manager for each disk of a restored VM, and a second where there is a leave. An offline migration that begins between the hook and QEMU's start is not seen.

**Since 0.7.0** an offline migration gives no leave, and [`started` sees how the VM really came](../libvirt-attachments.md), which closes that gap.

**Tests.** `tests/cluster/test_libvirt.py`: `test_an_offline_migration_lets_no_old_save_in`, and `test_an_offline_migration_during_a_restore_lets_no_save_in`.
