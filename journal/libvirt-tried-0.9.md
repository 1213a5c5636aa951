# Trying to break 0.9.0 under libvirt

By someone who wrote none of it, on real processes: libvirt 9.0, two machines, and the counting guest, which reports each I/O error and
wrong read. Each trial ran once. No guest saw an error or a wrong read, no second writer got in, and no reset took a running or saved VM's disk.

## Found

| What | Cause | Cure |
|---|---|---|
| **A VM stayed `paused (I/O error)` after its host and the manager had restarted**, as in an upgrade. It read a snapshot, by a plain or a printed name, that was not given to that host by name | The hook lets a machine with the cluster's key open any disk, but only until its host restarts. A disk's attachment outlasts that. A snapshot has none | The service grants it again whenever the host's socket is new |
| A VM with only printed snapshots did not start on another machine | The hook sends no order for those, and the grant travels with orders | The same |
| After `virsh migrate --offline`, a boot did not take `disk on-stop --to`, and a VM with only a CD was refused once | libvirt announces it like a live migration, and the hook's note lasts ten minutes | The note is void if the VM's definition is newer |
| A floppy drive was told to take error policies, with which QEMU does not start. An empty one made `disk attach --vm` refuse | QEMU's floppy has none | The refusal advises a file or `<reconnect>`. Empty drives do not count |

The first was found by accident, through the test of the third. My trials had missed it, since all their disks were clones of the snapshot's own disk, and so
brought its key. A restart of the host alone does not show it either: the manager remembers the keys that a host has had.

Other cures that were considered:

- To grant in the resumer. From libvirt 9.2 a VM waits without pausing, so the resumer never sees it.
- To let a snapshot's pin give it. A printed name has no pin, and a host writes its own pins.
- To reset whenever a migration's start "may be a boot after all". A real migration from a host that is down takes that path too, and would lose its disk.
  For the same reason the note is void only if it has no stamp.

## Held

| Trials | Seen |
|---|---|
| Two on-stop disks: a second start on either machine, also while the VM was idle after a restart of its host | Refused, and nothing reset |
| The same: pre-copy, post-copy and `--suspend`; saves, managed saves, a copy of a save | Ran on, and nothing reset |
| Restores that failed: no stamp, no policies, another bus, no serial file, no service | Disks and save kept, and the next restore worked |
| A save with the host down, or the service | The first restored. The second was refused, and `allow-resume` worked |
| A failed save and then a destroy; host and QEMU killed and a boot elsewhere | Reset |
| Machines with only credentials: a CD, migration after a restart, `--to` another disk's snapshot | Worked |
| A CD of each kind (printed, plain, a disk): four migrations with no pause, and one after a managed save, after restarts of libvirtd, service and host, and after an eject | All 21 worked |
| A qcow2 overlay on a snapshot, by both names: managed saves and a migration | Worked |
| Between 0.8.4 and this version, both ways: two disks, and snapshots as CDs | Worked |
| Saves by 0.8.4 restored after the upgrade; a save by this version restored by 0.8.4; managed saves by the new hook on the old host | Worked |
| A VM of 0.8.4 whose CD had no policies | Refused, and moved with `--xml` |
| `virsh blockcopy` from a drive with no policies | Refused at `disk attach` |

## Limits that remain

- From a host of 0.8.4, a VM is refused if its CD is a disk, or a snapshot that it has not read since that host restarted. That host cannot show its media. `allow-resume` moved the first.
- A boot missed its reset after an offline migration with a copied stamp, or an unused `allow-resume`. That was [mended later](bugs/a-boot-that-was-not-expected-misses-its-reset.md).
- Read, not run: with the service stopped, a VM of only printed snapshots starts only where they have been given.
- Not tried: libvirt 9.2 and later, a migration that fails at its very end, and a late order of a start that was given up.
