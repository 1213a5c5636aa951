# Attachments: record who may come in

## The problem

Until 0.6.0 anyone who reached a host's socket could open any disk by its name. To keep one writer, the host then had to guess what each
client was, from 29 names of programs, and to remember whom to keep out. A hold had 15 fields, six states and three roles, with 15 more flags
in memory. By keyword, 56 of the 271 files in [bugs](bugs) are about that, and each wave of fixes bred more. Five rows of the README's table of
silent losses could not be closed at all: behind an unknown proxy, two clients look like one.

## The rules as built

A disk's record lists its attachments. Each is for one host. A client gets in only by one of them.

| Kind | Made by | Export name | Client |
|---|---|---|---|
| VM | `disk attach --qemu`, `disk migrate` | `DISK~ID`, 32 hex digits | One process, one connection |
| VM | libvirt's hook, by `kAttachVm` to its own host | Plain, for the process in a pid file | The same |
| Relayed | `disk attach --token`, `disk migrate --token` | `DISK~ID` | Unseen, or over TCP; one connection |
| Tool | `disk attach`, imports, storms | `DISK~ID` | One process at a time; many connections |

| State | Meaning |
|---|---|
| Idle | Unopened, or let go. In nobody's way. Ends when a VM or a relayed client opens the disk to write, or a tool first writes |
| Active | Opened, and not let go, connected or not. All active attachments of a disk are on one host |
| Next | A migration's destination that has opened the disk. In the way of all but the active ones |
| Ended | Erased. Only one that came by a plain name, or by a token of 0.6.0, stays, as a pin to nothing |

1. **Opening** commits the route (TCP, or the local user) and, unless relayed, the process. Another route is refused. Another process is refused until
   the first has let go. A VM's or a relayed client's second connection is refused while the first is open. Both wait 2 s first. A known proxy
   gets only a relayed attachment. A process that the host cannot see, or a remote client, needs a relayed one.
2. **The writer.** A VM or a relayed client is the writer from its opening, which is refused beside another writer. The first tool is the writer
   until another writes first or a VM opens, as long as it has not written. Any other tool may become the writer by writing, if the disk has no writer that
   stays and has had no record since that tool opened it. Otherwise it gets EPERM, and is a reader until it lets go.
3. **Letting go.** A process lets go when it exits, or closes its last connection while none of its earlier sockets is open. A tool is then idle, and
   `disk attach` prints the same name again. A VM's attachment is erased, unless it hung up with no `DISC` and still runs: then it is idle, or stays next, until it exits. A relayed
   client is idle after `DISC` or TCP's timeout, and stays active if its connection merely closes. A connection that the host closed changes nothing.
4. **Ending.** Force, reset, rollback, rename and removal end all. So does an attach or an opening elsewhere while their host is silent. A failover does not.
   `disk detach --force` leaves a client that came by a plain name idle, as 0.6.0 did. `disk disconnect` only closes connections.
5. **By name.** With the host's `open_by_name`, and while the cluster has a program of 0.6.0, a plain name makes a tool attachment for its process, with no id.
   With the setting, `disk attach` and `disk migrate` print plain names, except with `--token`. A process whose attachment has ended is refused until it exits or runs `disk attach`.
6. **Migration.** `disk migrate` makes an idle attachment on the destination, and prints its name. Opening it makes it next. Its first write, or the source's letting
   go, makes it the writer and ends the others, in one commit. If the hook made it, only `kConfirmVm` does, and a write that waits 10 s for that gets EPERM.
   If the disk is in use nowhere else, it is an ordinary attachment.
   A second `disk migrate` first finishes a migration whose source has gone, and is refused while both ends of one are there.
7. **Saved VMs.** The record lists the VM processes that have let go since the last write. A snapshot copies the list, a rollback restores it, and a reset, a rename,
   `accept-loss` and a restore of the metadata clear it. `kAttachVm` with `resumes` is refused unless that process is listed, or is the writer of a disk that is migrating.
8. **Snapshots** open by the printed `DISK@SNAP~ID`, or by a plain name with a pin from the hook. `LIST` is empty, and `INFO` answers only what `GO` would open.
9. **With no metadata**, a running host lets an active attachment's client back in from memory, under its lease, and nobody else.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| What admits a client? | A socket or a secret for each attachment; the kernel's word on the process | Both an id and the process. QEMUs share a user and can read each other's command lines, so no name is secret, and libvirt's hooks cannot change the XML at a cold start |
| Where are attachments stored? | A new list; the old list of holds, with new fields | The old list. The three live states of a hold were exactly active, next and idle, so 0.6.0 reads new entries rightly, and a running VM's hold *is* an attachment that came by name. Nothing is converted |
| Where are pins stored? | Keys of their own, made at each opening; ended entries | Ended entries, which follow the name through `former/` as before. That costs no second key in an opening's commit, and is also what 0.6.0 looks for. Only a client that came by name leaves one: an id that is erased leads nowhere by itself |
| Who makes an attachment? | The manager; the host | The host, in the commit that claims the disk. Only it knows whether the last client has exited, and whether a tool has written. So libvirt's hook asks its own host, and works with a manager of 0.6.0 |
| When is the list of stopped VMs cleared? | By a commit before a writer's first write; when the writer lets go | When it lets go, with the list void meanwhile. The first way puts a commit before the first write of every desktop in a storm, and stops that write while etcd is away. Clearing at the opening would refuse a second try at a restore that had failed |
| A client opens again while its parting is being committed | Merge the two in memory, as holds did; wait | Wait. It costs a close and reopen one commit's time, and deleted four flags and the opening of a half-released hold from memory |
| May a reader become the writer once the writer has gone? | Always, as in 0.6.0; never; if nothing was written since it came | The last. "Never" refuses a script whose previous client has not been noticed leaving. "Always" lets a VM that was started twice write on top of what it has cached |
| A VM hangs up with no `DISC`, and runs on | Erase; keep active; idle | Idle. Erasing is for good, and a wrong guess would cost a running VM its disk |
| A forced detach of a client that came by name | End it; idle | Idle, since plain names are to work as before. Any other is ended |

Barring went with no replacement. It kept out clients that a host had served with no record, and 0.6.0 already served none.

## What went wrong on the way

- The first plan let the cluster's level decide whether names open. The level reads 0 while a restarted manager has not heard its peers, which would have opened every disk
  just then. Names now open only at level 2 exactly, and old tokens' pins are dropped only at 3.
- The snapshot's printed name ends in its layer's id, which the metrics and the page showed to anyone. They now show 32 bits of a hash of it.
- A pin first went whenever its process let go of any attachment, as the design said. A staged test of 0.6.0 showed that one process with two VMs then gets back in on
  the host that it lost. So a pin stays for that host.
- A second `disk migrate` first erased a destination that had moved but not written, which left a running VM with no disk.
- The simulator, real clusters and the independent tests found more: see the files in [bugs](bugs) that name attachments.
