# A schedule took a VM's disks at different instants

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** After a host had been down for 5 s, the snapshots of a VM's two disks held the counts 0 and 308. The four disks of a Proxmox VM of an older machine version were always taken apart. No run reported a fault.

**Cause.** The schedule had its own idea of a VM: attachments of the kind VM, with one owner. An idle disk stays with the failover's host until its next request, and those Proxmox VMs have tools' attachments.

**Fix.** A VM is the process that the disk's writer names, of any kind and whoever owns the disk (`protocol/meta/vms.h`). The freeze goes to that attachment's host. A token on a local socket has a process too.

**Cost.** A process that writes many disks, such as a proxy, has them taken 24 at a time and one group after another. So the time limit is now for each group.

**Rejected.** Moving idle disks home before the run: the host may still be down.

**Test.** `ScheduledWholeVms` in `tests/unit/host/whole_vms_test.cc`.
