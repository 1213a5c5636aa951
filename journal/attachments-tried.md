# Attempts to break attachments

A model that had not written [attachments](attachments.md) used them as an operator would, with QEMU 7.2 (TCG), libvirt 9.0, two hosts and `open_by_name` off. The guest counts on its disk, and
reports any I/O error or wrong read. Nothing here ran under a newer libvirt. A disk with no error policy stood for its XML, but without `<reconnect>`.

## Mended

| Attempt | What happened |
|---|---|
| Swap the names of a saved VM's two disks | [It resumed](bugs/a-save-fits-a-renamed-or-replugged-disk.md) |
| Pivot a VM off its disk, snapshot, pivot back, save, roll back | [It resumed](bugs/a-save-fits-a-renamed-or-replugged-disk.md) |
| A tool writes after a migration's source has exited (simulated) | [The write landed under the VM](bugs/another-client-writes-in-the-midst-of-a-migration.md) |
| A VM that lost its disk migrates, past one that has not written (simulated) | [It was let in](bugs/another-client-writes-in-the-midst-of-a-migration.md) |
| `disk attach --vm`, no plug, and a new VM of that name | [It opened the disk](bugs/a-plugged-disk-waits-for-the-next-vm-of-that-name.md) |
| Freeze the manager for 14 s as a migration ends | [An I/O error](bugs/a-confirmation-waits-for-the-metadata.md) |
| A VM's name behind `socat`, and a restart of the host | [The disk was lost to it](bugs/a-vms-name-works-behind-a-proxy-until-it-breaks.md) |
| A VM called `a'x` or `a&b` | [It could not start](bugs/a-vm-with-an-apostrophe-gets-no-disk.md) |
| `disk attach a b --qemu`, with one refused | [Arguments for the other](bugs/a-vm-starts-with-some-of-its-disks.md) |
| `disk attach NAME --libvirt` when the VM's host has been down for 6 s | [The VM lost its disk for good](bugs/printing-xml-takes-a-disk.md) |
| `disk rm` of a VM's disk as its host restarts | [Refused, with status 3](bugs/a-refusal-is-left-open-by-a-question.md) |

## Not mended

| Attempt | What happens | Why it is left |
|---|---|---|
| `snapshot-create-as --disk-only`, a stop and a start, then `blockcommit --active --pivot` | "Block node is read-only". The VM runs on, in its overlay | The hook attaches a backing disk to read. As a writer it would keep out other VMs with that base, and cut them off by migrating. It needs a VM attachment that writes only on demand, as a tool's does |
| Two VMs share a read-only disk, and both migrate | The second is refused, and runs on | A disk has one destination at a time. Snapshots can be shared |
| A VM that has no stamp, and has lost a disk, migrates | Nothing of ours checks it. All three tries failed in QEMU, presumably at the flush of its broken connection | No way through was found. Refusing would stop VMs of 0.6.0 from migrating |
| A paused VM migrates twice with no resume | The source's QEMU aborts, in `bdrv_inactivate_recurse` | That is an assertion of QEMU's own |

## Held

| Attempt | Outcome |
|---|---|
| 110 random steps: a migration, a managed save, a save restored on the other machine, a start elsewhere, or starts on both at once. During each, either host or the manager was killed or frozen, or the destination's service stopped, for 0, 1 or 7 s | After each, exactly one VM worked, with no error or wrong read. Three migrations, a start and a restore failed, and the VM ran on or the repeated command worked |
| Kill either libvirtd at a random point of a migration, ten times | One VM worked after each |
| Freeze the source's host as a migration ends | The disk moved, with no error |
| Six migrations and four managed saves, with no pause between | All worked |
| `blockcopy --pivot` to a file, and back into Millpond; then a migration and a save | Worked |
| An external snapshot and `blockcommit`, in one run of the VM | Worked |
| `virsh reset`, `dump`, `dump --memory-only --live`; a restart of libvirtd and the service | The guest worked on |
| `domrename` to names with a space, a dot or an accent | They started, and the first two were saved and resumed |
| A transient VM, restored on the other machine; `migrate --dname`, then a save and a restore | Worked |
| `save --paused`, a restore and a migration | Worked |
| Plain QEMU as documented, with `-daemonize` and a renamed process, through a restart of its host and a failover | No error, and its disk was free once it was killed. With `-runas` to a user who may not open the socket, it never went on |
| A second VM with one free disk and one in use | Refused. The free one could be removed at once, and the first VM migrated |
| While the VM's host is down: `disk export`, `resize`, `migrate`, `migrate --cancel`, `disconnect`, `detach`, `snapshot create`, and an attach of that snapshot | The VM went on when its host was back |

## The tests that changed with attachments

Each change to the staged tests since 0.6.0 was read against the breaks that the design allows. What `fencing_test`, `migration_test`, `refusals_test` and `by_name_test` no longer assert is that a
machine bars newcomers, or concerns records of releases before 0.6.0. What `tokens_test` lost is a token's use on several hosts or by several clients. Two checks had gone with no such reason, and are
back: that a hidden process gets no disk by name, and that a token which was taken is refused on every host.
