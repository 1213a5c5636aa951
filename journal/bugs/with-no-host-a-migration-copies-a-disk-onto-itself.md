# Between machines with no host, a migration copied a disk onto itself

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** A VM reached its disk by a token, through a tunnel. `virsh migrate --copy-storage-all` let the copy's first write take the disk.

**Cause.** The hook holds a destination's writes by an order to a host of its own machine. With none there, it did nothing.

**Fix.** It asks the managers for any host that is up.

**Test.** `test_no_disk_is_copied_onto_itself_between_machines_with_no_host`.
