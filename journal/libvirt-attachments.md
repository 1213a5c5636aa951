# Attachments under libvirt

## The problem

With [attachments](attachments.md) a client opens only what it was given. But libvirt's XML has plain names, is the same on every machine, and cannot be changed by a
hook at a boot. And 0.6.0 had two kinds of silent loss here. A [mirror's write passed for the guest's](bugs/a-migration-copies-a-disk-onto-itself.md), and a
[saved VM resumed on other contents](bugs/a-saved-vm-resumes-on-other-contents.md). Both come from one gap: the host sees a QEMU with `-incoming`, and cannot
tell whose memory that is loading, or whether it has arrived. libvirt knows both.

## As built

| Who | When | Does |
|---|---|---|
| Hook | `migrate`, `restore` | Leaves a note of the way in which the VM is about to start, with the XML's stamp. It never fails |
| Hook | `start` | Asks its own host for an attachment of each disk, for the process in the pid file. With a note, the stamp must fit |
| Hook | `started` | Sees the true way, and kills a VM whose disks were attached for another |
| Hook | `release` | Gives the attachments back, if the host answers in 2 s |
| Service | The guest runs, in a QEMU with `-incoming` | Confirms the migration, which lets the destination write |
| Service | The stamp is not of this process | Sets it, with `virsh metadata --live` |

## Decisions

**`start`, not `prepare`.** The design said `prepare`. libvirt's source shows that it reads a qcow2 file's backing chain between the two, so a Millpond snapshot that
only the file's header names is in the XML of `start` alone. A failure there also keeps a managed save, and is also followed by `release`.

**Never fail at `restore`.** libvirt 11.3 takes a failure there for a finished restore, says that the VM has started, and deletes the managed save. Seen again
with 0.6.0's hook under 11.3.0. The tests of saves, migration and plugging, 24 at the time, pass with the new hook in a root of Debian 13, with QEMU 10.0.

**Notes may be wrong, so `started` checks them.** An offline migration calls `migrate` and nothing after it. I first expected the stamp in the note to tell such a
note from a later boot. It does not: an offline migration sends the VM's definition, which has no stamp, just as a boot has none. So the note is only a belief.
`start` records for which ways its attachments are right, and `started` reads the truth: `-incoming` from the process, and the job from libvirt's status file. Until
then a wrong belief is harmless, since such a QEMU is an unconfirmed destination, and the service confirms none that booted. With that check taken out, a second start
succeeded, and a memory image restored beside its running VM left the disk with a count of 31 where the guests had written 48.

Having `migrate` and `restore` put the note into the XML, which they may filter, would be exact. I did not try it: it taints the VM, an offline migration would store
it, and under 11.3 a fault in that XML is another failure at `restore`.

**A stamp that has leaked into a definition**, by `dumpxml` and `define`, counts only with a note. If an offline migration has left one too, the stamp does not fit,
and `start` cannot know that this is a boot. So it attaches as for a boot, and leaves the refusal for `started` to give if memory was loaded after all.

**The service reads libvirt's status files, by inotify.** The mock of the design used `virsh event` and `virsh domstate`. The file has the state, the job, the pid and
the XML of one instant, at the cost of no process, and is there after a restart of the service, which so keeps no state. It is libvirt's own format, but
the four attributes that we read are the same in 9.0 and 11.3. If they changed, `started` would refuse, and nothing would be confirmed. "Has arrived" is a list
of states and not the absence of a job, since a migration that is failing can drop its job first.

**A save just after a start.** libvirt's event for a start comes as the job ends, together with the user's next command. The status file appears as QEMU is launched, so the
service's `virsh metadata` is already waiting for the job. A migration is stamped only once it has arrived: each waiting call holds one of libvirtd's 20 workers, and
finishing a migration needs another. If the stamp does lose the race, the save is refused later, with an override.

**A save with the stamp of the run before** is the dangerous kind, since a rollback could make that stamp fit. So a VM whose XML has a stamp does not start unless
the service holds its lock. Nor does a migration, which would wait for ever. What is left is a service that hangs or dies at that moment, and a save before it is back.

**Snapshots in the stamp.** A snapshot has no list of stopped VMs, and a plain name may be given to another. The hook notes each one's layer, and the stamp carries it.

**No stamp.** Such a save is refused. Such a migration is let in, as in 0.6.0: it is how a VM comes from a machine that is not upgraded, or is copied in from files.

**The host of 0.6.0** runs under the new hook from the package's installation until its restart. It lets any boot in by name, so the hook does too, and refuses the rest.

## A fault that the tests found

The source's host judged a confirmation by its own copy of the record, in which the destination had not yet opened the disk, and said that the migration was over. Most
migrations hid this, since the source exits a moment later. Two could not: post-copy, and a VM with UEFI variables, which QEMU writes before libvirt ends the migration.
That write waited 10 s and failed, and QEMU only logged it. The owner now reads the record first, and the test reads QEMU's log.

## Costs

libvirt 9.0 and QEMU 7.2 without KVM, two disks and a snapshot, on 32 cores with a load of about 40. 0.6.0 was an optimised build, and the new one `-O1`.

| | 0.6.0 | Now |
|---|---|---|
| From libvirt's "running" on the destination to the guest's first write and read, 12 migrations | 92 ms (49 to 115) | 68 ms (57 to 125) |
| `virsh start`, 10 times | 577 ms (520 to 696) | 703 ms (529 to 956) |

The guest writes on a tick of 55 ms, so the first row shows only that the confirmation costs less than that noise. The disk now moves before the first write asks for it.

| With no pause between the commands | Refused or unstamped |
|---|---|
| A boot and a save, in one `virsh` | 0 of 15 |
| A restore, a managed save and a restore, half of them in one `virsh` | 0 of 30 |
| Migrations there and back | 0 of 20 |

A host that ran as `nobody` read the pid file, which libvirt makes with mode 644 in directories of 755, through a boot and a restore.

## Memory images

[Vouching](vouching-for-saves.md) has since replaced what this section describes.

A memory image from `virsh snapshot-create --memspec` has the stamp of a VM that ran on. It was refused while that VM ran, and passed once it had stopped. Its XML is that of a
later save, libvirt calls no hook when it is taken, and the hook `restore` is not told the file.

A stamp now has a *serial*, and each disk keeps the first serial that fits, in the VM's attachment and then in its list of stopped VMs. Three things raise that.

| Who | When | Voids | Covers |
|---|---|---|---|
| Service | The status file shows the job `snapshot` | The present stamp, at once. It also asks for the next, which libvirt sets as the job ends | An image and then a save, or a loss of power |
| Service | It starts, or has missed three changes of the file in a row | The present stamp, once the next is in place | An image while it was down or stalled |
| Hook `stopped` | The last job was no save or migration, or was a save with no service running | All | An image and a stop, both while the service was away |

The order in the second row matters. A save looks like a gap too, and voiding first would refuse it. A stamp that has been replaced is known not to be a save's.
inotify merges equal events that follow each other, so the service also watches `IN_MOVED_FROM`, which keeps them apart.

Rejected on paper: listing a VM only when a hook vouches for its save, since a save while etcd is away would then be refused. And sparing an image that was taken with `--halt`, which is a true
save: it would need a serial that can fall. It takes `allow-resume`.

The cost is one more run of the hook, and one commit for each disk, when a VM stops. What is left is a service that hangs, or reaches no host, from the image until the VM is saved or its machine dies.
The six cases of `test_a_memory_image_...` run under libvirt 9.0. They were not run under 11.3.
