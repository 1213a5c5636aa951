# Ownership, leases and takeover

[rules.md](rules.md) lists each rule and the test that fails without it. This is why the host's side
has the shape that it has, and what was wrong with it at first.

## One lock, and starting again when in doubt

An owner commits for destages, snapshots, cleaning, epochs and bars, all against one record. They share
one lock, held from building a commit until memory agrees with it. When the outcome of a commit cannot
be found out, the owner does not guess: it drops the disk and takes it over from itself. That reuses
the best-tested path for the rarest case, which 19 of 9,810 seeds reached.

The lock also closes a hole that the design's rules leave open. The cleaner drops a parent's block once
a child's *committed* map hides it. An owner whose commit is applied but unanswered still holds the old
map, and needs that block to complete a partial write. If it reloaded its chain then, it would read the
grandparent's block, or zeros. So a chain is loaded only under the lock, at a revision at which the disk
is still the owner's, and a read uses one map and one chain that were current together.

## Leases by disk

The design has a node keep a list of each host's fenced disks. Here a renewal names the host's disks and
terms, and the node keeps one expiry for each disk. A node then needs to know nothing about which host
has which disk, and a grant cannot be taken for a disk that it was not meant for. By arithmetic, 9,000
disks cost the cluster 135,000 table look-ups a second.

Leases are never handed back. A dead host has been silent for longer than a lease anyway, and a live one
detaches. Only a forced attach and a quick restart wait, for a second at most.

Renewals have their own connection. Behind a few tens of megabytes of appends on a slow link they would
be late by more than the 1.5 s after which a host counts as dead.

## The hedge delay

It is four times the average time of the *quicker* copy, between 3 and 50 ms. The time to
acknowledgement would rise with one slow node, just when hedging should be eager. A fixed delay would
add half as much load again whenever the whole cluster is slow. [hedging.md](hedging.md) compares this
with always sending three copies.

## What was wrong

| Fault | Found by | Fix |
|---|---|---|
| A reload was skipped if the view had changed. But each destage makes a new view on the same stale chain, so a busy disk gave EIO with no fault at all | The simulator | Count loads of the chain, not views |
| A host with no metadata opened an attached disk from memory, and so let a barred VM in | The simulator | Only under the lease |
| Takeovers on a full log waited for space that only their own destage could free | The simulator, in about 1 seed of 5,000 | Below |
| An attach order that had been held up in the network ran after the host had lost the disk again, and lifted the new bar. The old VM then had 133 writes acknowledged | The independent check, once in about 80 minutes | Below |
| A late `detach --force` cut off a later client | The independent check, in 10 of 14 tries | Forcing orders name their term |
| `reset --force` cut a VM off, and let it reconnect to the new contents | Reading the code | It bars the host |
| A rollback let the VM of a frozen or dead host do the same | The independent check | It bars every displaced host. At first it spared one that was up again, but a VM can wait 16 s between tries |
| An open that ended just after a migration's bar succeeded, and then got EPERM | The independent check | An open waits for a bar that is being committed |
| After a rename, a second remote client got in beside a dead one | The independent check | Places go by the disk's id |
| A host that missed a rename, and was cut off, opened the disk for whoever had its old name | Looking for more of that kind | The owner gives the name up before the rename is committed |
| An open gave up on a dead owner after 5 s, the very time that it takes to count as silent if its log nodes restarted too | A staged test, once its timing shifted | It waits 7 s |
| A destage that began during a takeover asked for records in an epoch that the takeover then ended, and declared them lost. The fix for full logs had made that possible | The simulator, at seed 49,514 | A loss is declared only if the record did not change during the search |
| A killed host's claim was applied after its next run had listed its disks, so nobody took the disk | The simulator, at seed 46,641 | A host lists them again every 30 s |
| A migration's destination went on asking for the disk after its client had left, and cut the source off seconds later | The simulator, in 2 of the first 20,000 seeds | The request is dropped with the client |

**Full logs.** The design gives takeovers a reserve, which several of them can split so that none
finishes. The first fix made a host's takeovers take turns, and left the same deadlock between hosts.
The real one is to see that the second append is not the only way to give a record two copies: any
prefix of the settled history may be destaged while the old epochs are still open, because a later
takeover continues from there with the same records. A takeover that makes no progress for 300 ms now
destages instead. 13 of 9,810 seeds did.

**Late orders.** The design says that a bar lasts until an explicit attach, and I took an attach order
to be that. It is only evidence that an operator asked at some time. The first fix let an order lift a
bar if the disk's term had risen by at most one since the command began. That is safe, and it refused
good commands in about 1% of seeds. The record now keeps the term in which each host lost the disk, so
an order lifts exactly the bars that are older than its command.

[exactly-once-commits.md](exactly-once-commits.md#orders) has how a late order came to do nothing at all.
