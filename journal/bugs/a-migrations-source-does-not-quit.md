# Plain QEMU does not quit once it has lost its disk

Open. No data is at risk, and SIGKILL ends it.

**Found by** an independent test of VMs, by a model.

**How it showed.** A migration's source ignored `quit` and SIGTERM after its host had restarted. So did a VM whose disk was taken.

**Cause.** QEMU flushes as it closes a disk, and waits its whole `reconnect-delay` for a connection that is refused.

**Tried.** Offering no flush to any VM, as is done under libvirt. The source then quit. But that flush is what makes QEMU reconnect and say goodbye when a disk is unplugged after a restart,
so such a disk stayed in use, and `test_a_vm_that_closes_its_disk_after_a_restart_lets_go` failed.

**Rejected.** Accepting the connection and failing its requests. An attachment that has ended opens nothing, and a guest whose disk was taken would get errors.

**Test.** `test_a_migrations_source_quits_after_its_hosts_restart` is expected to fail.
