# A VM that left a stopped host stayed paused, or its disk went unchecked

**Found by.** An independent test of clients and connectors, by a model. The second fault showed while its test was written.

**How it showed.** On machines that have only a host's credential, `virsh migrate` away from a host that was down exited 0, and the VM did nothing until that host was back.

**Cause.** The source's hook asked the managers for another host, and that host to end the VM's attachments. A credential may do neither, and the error was dropped.

**Fix.** The hook ends them itself, with the commit that its own host would make. That needs no new right.

**Wrong guess.** That admitting the order from other hosts was enough. The hook cannot list them, and only one that has been given the disk could obey.

**The second fault.** The first test passed without the fix. A failover had given the disk to a third host, and that one gave way without knowing whether the source had stopped.
So a destination whose migration had failed could take the disk of a source that ran on. The destination now waits, as it does when it owns the disk itself.

**Tests.** `test_its_vm_migrates_away_while_its_host_is_down` in `tests/cluster/test_hosts_alone.py`, and `VmOrders.NorIfAFailoverHasGivenTheDiskToAThirdHost`.
