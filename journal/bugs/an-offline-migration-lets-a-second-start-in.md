# `virsh migrate --offline` let a second start take a running VM's disk

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** Within two minutes of it, `virsh start` on the other machine booted, and the first VM paused for
good.

**Cause.** libvirt calls the hook for an offline migration too, and the leave was for whichever client came first.

**Fix.** The hook's leave is not for a process whose arguments lack `-incoming`. One that an operator gives is for any
client, as before.

**Cost.** A flag in the leave, and a read of the peer's arguments at each opening. Where they cannot be read the client
is let in, as before. `virsh restore` also uses `-incoming`: see [the sequel](an-offline-migration-lets-an-old-save-in.md).

**Test.** `tests/unit/host/migration_test.cc`: `TheHooksLeaveIsNotForAVmThatStartsAfresh`;
`tests/cluster/test_libvirt.py`: `test_an_offline_migration_lets_no_second_start_in`.

**Rejected.** Withdrawing the leave in the hook's `prepare`: that is called for a start and for a migration alike.

**Since 0.7.0** the hook's [`started` makes this check](../libvirt-attachments.md), and the host reads no arguments.
