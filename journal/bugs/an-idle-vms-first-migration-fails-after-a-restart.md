# Under libvirt 9.0, an idle VM's first migration failed after its host's restart

**Found by** an independent test of clients and caches, by a model.

**How it showed.** A VM had written since its last flush, and was idle while its host restarted. `virsh migrate --live` and `managedsave` each failed once. While the host was down, every migration failed.

**Cause.** libvirt before 9.2 cannot give QEMU a time to wait for its server. QEMU then reconnects only after a request has failed. Here that is the flush with
which it stops the VM, to which no error policy applies.

**Fix.** Every write is durable when it is answered, so a flush has nothing to do. A disk that the hook attached no longer offers one, and QEMU then sends none.

With its source's host down, such a VM would have waited at its destination for that host's consent. So the hook, as the source stops, tells another host that the VM has left.

**Cost.** Stopping a migration's source takes up to 12 s longer if no host answers.

**What remains.** A VM with a token is not known to be libvirt's, and still flushes.

**Tried first.** Having the service make QEMU read a sector, with the monitor's `qemu-io`, worked in 9 of 9 runs. But it would have run a debugging command in every VM at each restart, and raced with a migration.

**Tests.** `test_an_idle_vm_migrates_after_its_hosts_restart`, `test_a_vm_migrates_away_from_a_host_that_is_down` and `VmOrders.AnotherHostLetsAVmGoOnThatHasLeftOneThatIsDown`.
