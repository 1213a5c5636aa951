# Holds

[Attachments](attachments.md) replaced these in 0.7.0.

## The problem

A disk was in use while a client was connected to it. QEMU does not behave so: after a break it reconnects at
its next request, by name. On real processes:

- After a restart of its host an idle VM was nobody's client. `disk rm`, `disk reset` and a second VM all succeeded.
- A VM that a forced reset had cut off wrote to the next disk of the same name, since its bar died with the record.
- Two QEMUs on one host both wrote.
- A migrated VM that had not yet written was no client either, and a leave that was given up lasted for ever.
- The bar was on the machine, so it was too weak (`disk attach` let the old VM in with the new one) and too strong
  (a machine stayed barred long after its VM had exited).

The simulator had found none of it, because its guests reconnected at once and had no identity.

## What was chosen

A hold in the disk's record names a client: its host, and its pid, start time and boot. Only this design was built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where does a hold live? | In the disk's record. Every command already compares that, so a reset and an open cannot both win | A key for each hold needs a range comparison in every commit. A file on the host is unreadable just when it matters |
| Who says that a client has gone? | Its own host, when somebody finds the hold in the way and asks | Watching each process costs a descriptor each, and misses exits while the host is down. Asking is needed anyway |
| What does a failover do? | Nothing to the hold. Whoever wants the disk takes the hold only if its host is silent *then* | Marking holds as suspended at the failover would leave a VM unprotected after any restart of over 1.5 s |
| Does `disk attach` print a token? | Only with `--token` | A token in libvirt's XML must outlive resets, and is the same in a VM that is started twice. The process tells both apart, and a token does not |
| How does a token know its incarnation? | Half of it is a hash of the disk's id and intent | Storing issued tokens needs a commit for each attach, and something to forget them |
| How does a former client follow a name? | `former/NAME` carries it from a removal or rename to the next creation, which copies it into the new record | Reading that key at each open costs a round trip, and is not possible in an outage |
| Who may write? | The first to open is recorded as the writer. Another takes that by a commit if the first has not written | A commit at each first write would put etcd in the path of a boot storm |
| May a refused writer write once the first has gone? | No | It has lost a write, and its cache is of a disk that has changed under it |

An open that attaches the disk makes one commit, as before: the hold joins the claim. After `disk attach` the open
makes one of its own. A first write makes none, and a close makes one that nobody waits for.
`Holding.CostsNoCommitBeyondTheClaim` counts them. Making clones reads and compares one more key for each, and a
commit now makes 29 of them where it made 39.

### A program that asks for its disk back

The storm is one process with thousands of desktops, and scripts use libnbd. Both must get back to a host that lost
their disk, while an old QEMU must not, and on the socket they look alike. So `disk attach` sends its own process and
its ancestors, and lets exactly those back in. Going by the program's name was rejected: it errs on the unsafe side for
every hypervisor that we do not know. Names are used only the other way round, and since 0.5.0 a client with a token is taken for a proxy [unless its name is known](bugs/an-unseen-proxys-old-write-lands.md). A known proxy is treated as having no
identity, since `socat` forks for each connection and its exit would pass for the VM's.

### Opening in an outage

In 0.3.0 an attached disk could be opened with etcd down, which a durable hold forbids. The hold was committed when it could be, and if
the host died first, nothing named the client. Now only a holder is served from memory: see
[the bug](bugs/a-vm-that-opened-in-an-outage-writes-into-a-reset-disk.md). The old bar on the machine stays, for the clients of older
releases. It stops only processes that are older than the host's own start. So a VM that is started afresh needs no `disk attach`.

### A writer that never wrote

The first to open is recorded as the writer, and only its host's memory knew whether it had written. After a restart it
was taken to have. So a live process whose opening had been committed and never answered gave every new VM EPERM (seeds
2002814 and 2019798 at `a065e83`), and so did a reader that had come first.

| Option | Verdict |
|---|---|
| Commit at the first write | No: etcd would be in the path of a storm |
| Commit "has written" in the background | No: a crash before that commit lets a second VM take the disk from one that has written |
| Commit "was answered" after the handshake | No: a second commit for each opening, and it leaves the reader |
| Put the number of the disk's last record in the hold | Chosen. The log already knows: the holder has written only if the disk has a later record |

It costs no commit, except when an opening also takes a disk over. The number is not known before the log is recovered, so
that hold is committed after the claim and not with it. Records that were numbered and never acknowledged can be lost, and
their numbers used again, so a writer whose first record would not pass the number in its hold commits first. Any doubt errs
towards "has written", as does a hold from an older host. The simulator now allows EPERM only if a rival has sent a write.

### Remote clients that vanish while their host restarts

With the judge's excuses taken out, 148 refusals in the runs of `a065e83` broke promise 3b. I sorted all 2,326 refusals
of those 23 runs by the last connection on the host that they named. All 148 had one cause: a remote client had vanished, and
within its 77 s the host was killed or lost power. None outlasted a `--force`, and none followed only a freeze or a cut.

The product was left as it is. A restarted host has no connection to judge by, and a vanished client looks exactly like an
idle QEMU, which reconnects only at its next request and which promise 3c protects. A lapse after 77 s would bring back the
first fault on this page for every remote VM. Asking the client's machine was not built: a firewall makes a live one silent,
and one that has rebooted answers.

## Seven rules, after 0.3.0

Independent tests, by models, found some twenty ways round the holds. They were mended together, by rules and not one by one. Each has a file in
[bugs](bugs/).

| Rule | Where |
|---|---|
| A proxy's connection is not its client. Its end ends no hold, and a new one ousts the old | `Holds::Use` |
| Nobody is served whom the record cannot name: for want of an identity, or of etcd | `check_identifiable`, `opens_from_memory` |
| A name keeps its meaning while a client may reconnect | `try_rename`, `Exports::find_snapshot` |
| A token is one client on all hosts | `find_lost_token`, `pardon_moved_tokens` |
| Force is for the holds that it saw, in any term | `take_for` |
| A visit follows the record, and its leave is for one attempt, on one clock | `Visit::follow_record`, `give_leave`, `keep_timing_leaves` |
| The writer is whoever wrote | `may_have_written`, `promote_lone_reader`, `take_seat` |

Where a host cannot know, it keeps the hold: a wrong refusal costs a `--force`, and a wrong release costs a disk.

## The mechanisms against late commands

| Mechanism | Now | Why |
|---|---|---|
| An eviction ended its term, so that a later attach could lift its bar | Gone | A live owner takes holds and bars no machine. An attach pardons the clients that it saw, and needs no term |
| Eviction terms (`unbar_before`) | Only for the bar after a takeover | That bar names no client |
| Force is for the term that the command saw | Stays for connections and takeovers. For absent clients it is for the holds that the command saw | A takeover asks nobody, so it has only the term to go by |
| Eras | Stay | A late `disk rm` of a disk that has since become idle meets no hold |
| Withdrawals | Stay | A late request can no longer cost a client its disk. It can still detach an idle one, against promise 7a, or have a source give way to a destination that has left |
| The time limit on a snapshot's cut; doubted names | Stay | Neither is about clients. The second is now needed only under a manager of 0.3.0, which renames disks that are held |

The attachment had two promises, three counters and three flags for its state, and now has one state. `awaits_client`,
`giving_way`, `arrived_by` and `broken_clients` went.

## Commands that discard

`disk rm` began with a detach, which destages. With the pools' file systems full it never ended. Now the owner only stops
serving, and the command's own commit drops the epochs. Having the owner drop its tail would be less code, but a
command that failed after that would have lost acknowledged writes.

Cuts that a snapshot or a clone needs are kept, with the epochs ended at the last of them:

| Case | What happens |
|---|---|
| A rollback to the last cut | An ordinary chain. It serves with no room in the pool |
| A rollback past it | A detour: the command ends, and opening waits for the cuts. Serving meanwhile would need a tail that reads skip a part of |
| A removal under clones | The disk takes a temporary name, and the reaper ends it |

With three real pools on one full file system, `detach --force`, `rm` and `rollback` each took under 0.1 s, and another
disk could write 2.3 s after them (one run, on a busy machine).

A dead client's queued writes were applied at its disk's limit before anything else could happen: 62 s at 2 IOPS. They are now
cancelled. What has been numbered still lands, and the next connection waits for that alone.

## What we got wrong

- To save commits, an edit that changes nothing is skipped. Giving way to a migration then skipped its commit when the source
  had no hold, and judged a withdrawal by a stale record. An existing test caught it.
- The commit that changes the writer looked for a rival only before it began. After a forced detach the writer and a reader
  reconnected together, the reader's commit demoted the writer, and later the writer wrote again. The first 750 seeds
  passed; the checker's new rule found it once other changes had moved the seeds.
- A migration's source that hung up was at first forgotten. One with two connections closed the one that we had left open,
  and came back on the other. A process is now remembered until it exits.
- The first plan had a migration's leave end when its visitor left. A client that opens the disk twice would have lost it, so the
  leave belongs to that client until it lapses.
- A clone of a snapshot that is stuck in the log was claimed, and then waited. It could not be removed until the wait was over.
  It now waits unclaimed.
