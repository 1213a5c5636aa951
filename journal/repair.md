# Repair

[../docs/drives.md](../docs/drives.md) has the protocol. This is how it came to differ from the first
design, and what was checked.

## A node is verified for each group, not as a whole

The first design had one field on a node's record: the boot whose inventory had been compared with
its partners'. On paper that fails when a node restarts while one of its partners is down. It can
then never be verified, so none of its groups can serve as a source, not even those whose partners
are all up. The boots are now in each group's record. It costs two small commits for each group at a
restart.

## Comparing needs a new version too

The design raises a group's version before a move. A restart needs the same. Otherwise: a node takes
a segment, restarts with an old disk, and compares itself with a partner to which that segment is
still on its way; the segment arrives, its commit finds the record unchanged, and it has one copy.
The group is not closed for this, so a cluster whose nodes all restart can destage at once.

## Nodes delete by themselves

An order to drop a group could be delayed across a node's restart and its return to that group. A
node would need a durable version for every group, even an empty one, to refuse it. Instead the node
reads the record itself, and stops if it has meanwhile been asked to hold a later version. No order
exists to be delayed.

## Slices, not jobs

A node keeps no repair job. One call lists a page from the sources, copies for about a second and
returns where it stopped. So a dead manager stops the work, two managers need no arbitration, and
progress is simply the segments that have arrived. In the simulator, killing the manager half-way
through a copy of 20 MiB led to less than 22 MiB being written. `check` is the same call with a flag.

## What the tests found

- A returning node copied 4 MiB that it had not missed. It was a segment whose write had failed on
  that node and been abandoned: the writer cancelled the other copy and sent a deletion, which
  overtook it. Delaying the deletion by 2 s was no cure for a node that came back
  sooner, as one did in the test on real processes. Now the other copies finish first.
- Every wipe of a node created eight groups, although the node was about to inherit its old ones.
  Groups are now created only while none is moving.
- A batch that ran out of space left segments that no sweep may delete, and they could block its own
  retry. The writer now deletes them.
- Seed 97 of the fault test lost a segment, and the fault was the test's. It waits for a whole pool
  before it wipes a node, but had asked a view from before the previous wipe. It now waits for a view
  with every node's present boot. Seeds 90 to 600 then passed.

Each rule was removed in turn:

| Removed | Caught by |
|---|---|
| Raising the version before a comparison | `ASegmentFromBeforeARestartCannotBeCommittedAfterTheComparison` |
| A verified source, or all members | `AnOldDiskDoesNotReplaceAPartnerThatIsDown`, and the fault test |
| Waiting for an absent member when a source is damaged | `ADamagedCopyDoesNotReplaceAPartnerThatIsDown` |
| Checking the boot ids in replies | Nothing, at first. `ACopyIsVoidIfItsSourceRestartsMeanwhile` was written for it |
| Only a verified node proves that a segment is gone | `AnOldDiskCannotSayThatASegmentIsGone` |
| Syncing data before its entry; alternating sides; syncing a deletion before reuse | `PowerCutsLoseNothingThatWasAcknowledged`, each time |

## Pace

[A later change](repair-pace.md) lets it go faster. A node copies at least 48 MiB/s while guests keep it busy, and at 512 MiB/s otherwise. The first is a
quarter of what destage writes to each of three nodes under 1,800 desktops (arithmetic: 70,000 blocks
a second, twice, over three nodes, is 182 MiB/s). Neither has been tuned.

In four storms of 240 desktops on four nodes, one node was killed. The others rebuilt its 338 to
386 MiB in 5 to 6 s, and every read was right. These are medians of each second's p99 in ms, with the
node down throughout, on a machine that was running other work:

| Load average | Writes: before, during, after | Reads: before, during, after |
|---|---|---|
| 22 | 2.8, 4.9, 10.2 | 1.7, 2.6, 6.5 |
| 37 | 23, 15, 39 | 18, 10, 39 |
| 43 | 32, 122, 15 | 27, 119, 12 |
| 75 | 238, 169, 242 | 227, 173, 243 |

The aim is that repair at most doubles the p99. The quietest run meets it, at 1.75 times, and the
third does not. Before and after differ by as much with no repair at all, so this neither shows the
aim met nor missed. A quiet machine later [met it](#what-repair-cost-guests-in-020) three times in three.

## A blank pool beside a good log

The node's id was in its pool, so a blank pool drew a new one and the log was refused as another node's. The
only way on was to wipe the log, and with it one copy of recent writes. Three designs were weighed:

| Option | Verdict |
|---|---|
| A new id, with the old one as an alias for the log | Every lookup of an epoch's member would need the alias |
| Serve the log alone until no epoch names it, then start as a new node | Never ends where every node is needed for a new epoch |
| The pool takes the log's id, and counts as a very old copy | Built. Repair handles old copies already |

The last has a trap. If the pools of a whole group fail to mount, two blank ones would compare equal, the group
could be moved, and the real copies would be deleted when they came back. So the pool is not formatted until
another member of each group answers. It cannot tell a partner that was itself blank a moment ago and is still
being filled, which is a second loss before health is `ok`.

## Removing a node

`node remove` judged partners by heartbeats, which outlive a node by 1.5 s. Waiting for the next heartbeat, as
`status` does, would prove little, since it may have been held up on its way. The manager now calls each
partner's log and pool, and requires the boot on record. For the log it also requires the boot that the epoch
names, since a partner that has restarted may be on an old copy.

## Queues against shares

On two cores, nodes of 96, 96, 96 and 192 MiB once refused writes at 164 MiB, where 188 usually fit. Destage had fallen
behind. A writer avoids the node to which it has most under way, and that outweighed room, so queued writes were shared
almost equally. The small nodes filled before rebalancing, which waits 10 s, had begun. In simulated time, with eight
segments in flight, the large node took these parts of 320 MiB; its share is 128.

| A queue is measured | MiB |
|---|---|
| In segments | 96 |
| Against the node's capacity | 116 |
| Against its room | 120 |
| That, with odds in place of room as the weight, which was kept | 128 |

Room also covers an empty node among full ones of its size. Nodes with equal room are drawn as before. It was not
enough alone: with destage limited to 12 MiB/s, real clusters still stopped early in 2 runs of 10, once at 172 MiB. A
node is in a pair at most once, so weights in proportion to room give the large one a third of the copies, not two
fifths. With odds, 8 runs of 8 reached 188 MiB, against 6 of 10 before either change.

## Room that writers cannot use

A node that was added to a full pool had no partner with room, so writes were refused until rebalancing began. Its wait
of 10 s is for imbalances that writers even out, and they cannot even out this one. In simulated time, with three full
nodes of 64 MiB and four seeds, 8 MiB could be written 11.0 to 11.2 s after a fourth was added. Without the wait it took
1.1 s. The wait is skipped only if a quarter of the room is of no use, since with two failure domains a little always is.

## Room for a rebuild

In seed 2005324 at `a065e83` a guest went on writing while a removed node's copies were rebuilt. It took the room of the last
group, which stayed at one copy. Both the system and the checker were at fault.

| Option | Verdict |
|---|---|
| Always keep room for one node's copies | No: three nodes would refuse writes at 66% |
| Keep it from the moment that a node is away | No: in a pool fuller than that, each reboot would give guests ENOSPC |
| Subtract the missing bytes from the pool's slack | No: with an empty new node it refuses writes that fit, since the room of writers and of repair lies on different nodes |
| Plan all the moves, and show each node's part as used | Chosen. Placement, admission and the cleaner follow with no change, on hosts of the last release too |

Groups that fit nowhere are promised nothing. Guests can still fill the pool during `repair_delay`, so the simulator now accepts
that finding of `check`, but only while `status` says that no node has room. It no longer accepts "are being rebuilt" in a full pool.

Reading this showed that repair left room for the log's bytes, and packed records take more in the pool than in the log. It now leaves the larger figure.

## Empty groups that lose every node

In seed 3003027 a heartbeat that a cut had held up made a replaced drive look alive for a moment. Groups were made on it, and their
other two members died before they had moved. They held nothing, but health stayed `degraded` until somebody ran `check`. A manager now
makes that walk of the maps itself, after 10 s and then ever more rarely. It does not after a restore of the metadata.

## Why it is safe

A group's record has a version, its members, the boot of each in which it was *verified* (known to
hold every committed segment), and any move under way.

1. A segment's commit compares the revision of the group's record that it was written under. So
   after any change to the record, no segment from before can be committed.
2. A move first closes the group and names the nodes that join and leave. Comparing a restarted node
   first raises the version, unless that has happened since the restart. From then on, the partners'
   lists hold every committed segment that the node might lack.
3. A copy counts as whole only if it was made from a verified member, or from every member that
   still exists. Every list comes with its node's boot id; a restart voids the attempt.
4. A segment with a block that is bad on all sources holds up its group while any member is down,
   since that member may have the good block. Otherwise what is left of it is copied.
5. One compare-and-swap then records the new members and reopens the group.
6. A node deletes a group only after reading for itself that it is not in it, at a version no older
   than any under which it was asked to hold it. It deletes nothing while deletion is stopped, or before
   the members that are up have mended their bad segments from it, one of them a verified one.
7. A copy that counts as whole though no source was verified may lack what the absent had. So the
   record names those as *unheard*, and they keep the group until every member has been compared with them.

Segments never change and names are never reused, so copying one twice, or late, makes garbage at
worst, which the cleaner's sweep removes. A manager keeps nothing but a position in a list. Another
can take over at any step, or work at the same time, and skips what has been copied.

## What repair cost guests in 0.2.0

Repair should at most double a storm's p99. It raised that of writes 1.1 to 1.5 times, and that of reads 1.2 to 1.4
times.

`bench/repair.py` boots 300 desktops on four nodes, and kills one. These are three runs on an idle 32-core virtual
machine, which rebuilt about 820 MiB in 7 or 8 s. Each figure is the median of each second's p99, in ms.

| The node is down | Writes | Reads |
|---|---|---|
| Before repair | 3.1, 2.5, 3.3 | 1.8, 1.7, 1.9 |
| During | 3.4, 3.7, 3.7 | 2.1, 2.3, 2.4 |
| After | 4.5, 3.7, 3.6 | 3.0, 2.2, 2.5 |
