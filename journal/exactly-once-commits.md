# Commits and commands that take effect once

## The problem

A commit crosses two hops, sender to manager and manager to etcd, and either can lose the reply or hold
the request for any time. Sending it again unchanged is safe, but the copy then fails its own comparison,
and "failed" and "applied a moment ago" look alike. An owner has to know which: it frees log space on one
answer and writes its segments again on the other.

## Commits

Every value carries the random id of its commit. After an unanswered attempt and a conflict, the sender
finds the first change to a key that it both compared and wrote, its *witness*, and reads whose it was.
That is one read if nobody has written since, and a binary search over revisions otherwise. A key for
each commit would have answered in one read always, but every destage would leave garbage to collect.

The design's rule, "undecided until a compared revision changes", was not enough in two cases. Both come
from comparisons with *absent*, which can become true again. We found them by reasoning, and each has a
test in `tests/unit/meta`.

1. **A commit that only creates.** A disk is created, the reply is lost, the disk is used and removed, and
   a late copy of the commit finds every key absent again. The disk comes back under its old id, whose
   segment names and log terms have been used. Three ways out were considered, and only the last built:
   tombstones, which can never safely be collected; a shared record that each removal rewrites, which makes
   creations lose to a stream of removals; and a *ticket*, a key stored first, then compared and erased by
   the commit. It costs such commits a second round trip. Destages and takeovers never pay it.
2. **A commit that fails only because a name is taken.** Its witness is unchanged, so a late copy would be
   applied once the name was freed. Before it reports failure, the sender rewrites the witness as it is.

A commit that only erases leaves no stamp. If its reply is lost and the key is gone, it reports "undecided",
and the caller reads again.

In the test, four senders race to count to 100 while 15% of requests are lost, 15% of replies are lost and
15% of commits land late. The count is exact on each of 100 seeds.

## Commands

A command is several reads and commits, and the client repeats it at another manager when one dies.

- It carries a random id, which is stored in the disk or snapshot that it makes. So a repeated `clone` makes
  only the missing disks, and a repeated `snapshot create` can tell its own snapshot from an older one.
- It carries the revision at which it began, and its names are looked up there. So a late `disk rm a` cannot
  remove a newer disk called `a`.

We believed that those two were enough. The cluster simulator showed otherwise: a manager froze in a
`disk rm`; a second one refused the repeat, since the disk was in use; the first woke three seconds later,
found the disk idle and removed it. Taking effect at most once is too weak. An attempt that was given up
must not take effect after the answer.

The first remedy proposed was a "void" key for each abandoned command, expected absent by its commits. That
is a comparison with absent again, so the keys could never be collected. Instead every commit of every
command compares one record, `era`, and a client rewrites it before it repeats an abandoned attempt. It
costs nothing while managers stay up. When one fails, other commands under way are cut short and sent again.
It is the one key that unrelated images share; a sharded store would have one for each shard.

## Orders

An order that had reached a host could still be carried out late: an attach moved an idle disk, and a snapshot
appeared after its command had failed, holding later writes. Three things close that.

- An order carries its era. Every commit that the host makes for it compares that, like any commit of the command.
- An unanswered order ends its attempt. The manager used to try again in the same era, which left the first
  order alive behind a success or a refusal.
- The client ends the era of its last attempt too, not only of those that it repeats.

With no manager in reach the client can end nothing, and the outcome stays open. For most commands that is
enough. A snapshot that turns up must still be of an instant within its command, and the commit may be late as
long as the cut is not. Having the client confirm each cut would need no clocks, but the owner would hold its
lock across two more hops. We used time instead: the manager's hello carries its clock, no cut is made more than
5 s after it, and the client outwaits that before it reports failure. The limit is put on the owner's clock
through its last heartbeat, which can only make it earlier. Only this was built.

We first thought that a detach could not be undone half way, and only read the era before it began. But it destages
before it commits, which can outlast its command by any time. Nothing is given up until that commit, so now the
commit compares the era, and if it fails the host serves on in the same term. Taking the disk over again would have
been less code, but leaves the host displaced, and so barred at the next move. The commit that accepts a loss had
the same gap.

Serving on was wrong after a forced detach had committed its eviction. An attach lifts only a bar from an earlier
term, so the owner stayed barred for good. Two simulator seeds in 20,000 found it, after 4,000 had passed. That case
now does begin a new term.

The eviction was also still committed after the client had been cut off. Once that commit could fail, a repeated
`reset --force` found no client and barred nobody, and the old VM wrote to the reset disk. The check on real processes
found that; the simulator had not. The commit now comes first.

A host that wants a disk asks its owner, and refuses after 7 s without an answer. That is a plain refusal, so no
era ended, and the request could still detach the disk. Ending the era there was not built: an NBD client's open
has none, and an attach of many disks would cut itself short again and again. The disk's record counts
withdrawals instead. A request names the count, the asker raises it before it gives up, and the owner's commit
checks it. If the asker finds the disk let go already, it takes it.

A command's takeover from a silent owner had no era at first, since failover would do the same. But failover can wait
30 s, and in a staged test the order cut off the client of an owner that had come back, after its `disk detach` had
failed. It now has one. Failover's own order has none: a late one costs a reconnection, and bars nobody.

A rename's order keeps the owner from opening the disk by its old name while the metadata is out of reach. That held
for as long as the disk stayed there, even if the rename failed or was undone, so a VM could not reconnect in an outage.
The order now has an era, and names the revision that the rename's commit expects. Any later record has a true name.
