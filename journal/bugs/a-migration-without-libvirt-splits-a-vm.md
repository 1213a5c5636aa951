# A migration without libvirt left each side some of a VM's disks

**Found by.** Reading, for the failure at the very end. An independent test of clients and connectors, by a model, showed the late cancel.

**How it showed.** The destination had written `a`. `disk migrate a b --cancel` said that `a` had moved, and called `b` off all the same. Each QEMU then had one disk. A source that was resumed could also write a disk that the destination took later.

**Cause.** Only libvirt's hook filled `Migration.with`. With printed names each disk moved at its own first write, and each name was cancelled by itself.

**Fix.** `disk migrate` fills `with` with the other disks that the source's process writes. The destination's first write asks the source's host, which suspends that VM's writes and moves, in one commit, all that the
same destination has opened. If that host is silent, or runs 0.9.0, the destination makes the commit. A cancel is one commit for the same disks, and is refused if one has moved.

| How to find a VM's disks | |
|---|---|
| Those that one command names | Proxmox names one at a time, and one command may name several VMs. Taken only for clients behind TCP, a proxy or a storage daemon, which show no VM |
| Those that the source's host owns | A failover leaves an idle disk elsewhere |
| A new index by process | A new stored form, which every opening would write |
| **Read all disks' records** | Taken. It is done once for each command, and not at all under libvirt or OpenStack |

**Cost.** That listing, and one more call and commit before the destination's first write. For hidden clients, one command must now name only one VM's disks.
If the source's host runs 0.9.0 or is cut off, a resumed source can write the other disks until the destination has taken each, about a second later.

**Tests.** `MigratingWholeVms` and `OtherVms` in `tests/unit/host/whole_vms_test.cc`.

`MigratingWholeVms` first gave a cancel 20 s, even while three in ten of the store's replies were lost at 2 s each. An independent check, by a model, ran that fault 207 times: 8 took longer, up to 46 s, and all answered rightly.
So that limit was wrong for that fault, which now lasts until the cancel has answered, for two minutes at most. The other faults keep 20 s.
