# A saved VM resumed on a disk that had been rolled back or reset

Fixed in 0.7.0 for every save, by the stamps of [attachments under libvirt](../libvirt-attachments.md). What follows is the partial fix of 0.6.0, and why no hook alone could do more.

**Found by** an independent test of VMs and their clients, by a model.

**How it showed.** `virsh managedsave`, `disk rollback` and `virsh start` all succeeded, and the guest ran on with the memory of other contents.

**Cause.** A saved VM has no process, so it holds nothing, and its restore is a new client.

**Fix.** When libvirt releases a VM that has a managed save, the hook notes each disk's id and incarnation beside that file. At `restore` it refuses if one differs. `DiskInfo` has gained the incarnation.

**Why not for `virsh save`.** The hook is not told that a VM stopped for a save, cannot add to the saved XML, and at a restore is not told the file. So it cannot know which of a VM's saves this is, or on which machine it was made.
And a save, a snapshot, and later a rollback and a restore are the right way to return to a checkpoint. A rule by incarnation would refuse that.

**Tried for `virsh save`.** The hook made its note whenever a VM stopped, and checked it at every restore. One run each, under libvirt 9.0:

| After the save | The restore should be | It was |
|---|---|---|
| A reset | Refused | Refused |
| A snapshot, and a rollback to it | Allowed | Refused |
| A reset, and a boot | Refused | Allowed |
| A reset, with the restore on another machine | Refused | Allowed |
| Another client's write | Refused | Allowed |

It was taken out, since it refuses the right way to use a checkpoint and misses most wrong ones. No rule in the hook alone can be right: for two saves of one VM, of which only the later fitted the disk,
the hook's arguments, environment and XML were the same, byte for byte.

What `virsh metadata --live` sets does reach the hook through a save. So the service could mark each run of a VM, and the cluster could keep, for each mark, the last write of each disk and which snapshots equal that state. That needs
new records in the metadata, with no event at which to drop them, and was not built.

**Also not noticed.** Another client's writes while the VM is saved. And nothing is noted if the manager is older, or silent for 2 s: libvirt ignores a failure at that event, and to refuse every save without a note would refuse those from before the upgrade.

**Cost.** One question to a manager for each disk at a managed save. After a rollback to a snapshot of the saved state, the operator must remove the note.

**Found later**, by a model: the note missed `metadata restore`, and under libvirt 11.3 its refusal deleted the save. A VM's UEFI variables were on no list of its disks, which also kept it from migrating.

**Tests.** `tests/cluster/test_libvirt.py`: those of saves, and `test_every_kind_of_disk_follows_its_vm`. On 0.6.0 the VM was restored after each of a write, a rollback, a reset, a replacement, an earlier
restore and `metadata restore`.
