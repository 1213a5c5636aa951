# Making `ok` true

## The problem

`ok` promises that any one node may stop. It rested on heartbeats from nodes to managers, which pass through neither a
node's drive nor its path to hosts. Three faults left it at `ok`, and stopping another node then hung guests: a frozen
file system, a node restarted on a full one, and a node whose packets to hosts were dropped. Nothing named a node that
was merely slow. All were on an idle cluster, which is when people do maintenance, so watching guests' requests would
not have been enough.

## Options

| | |
|---|---|
| Hosts write and read a small disk of their own through every node | Not built. It tests the most, but needs an epoch and a group for each pair, and makes commits for ever |
| Managers call the nodes | Not built. It is the managers' path that was fine |
| Every host calls every node | A million pairs at 4,000 hosts and 250 nodes. Kept only up to eight nodes |
| **Nodes try their drives; a few hosts call each node** | The two halves of a guest's path, each measured where it is cheap |

The trial is a durable write of zeros to block 1, which neither format uses, and a read of block 0. It lives in a wrapper
of `File`, so the log and the pool share it. One trap: Linux reports a failed write-back once for each descriptor, so a
trial can swallow the error that the pool's next sync should have had. A failed trial is therefore final, and a sync
that overlaps one waits for it.

A node that is stalled or unreachable is treated as down by quorum and by repair, and has no rule of its own for health.
So health returns when its copies are rebuilt, as after a death.

## Telling slow from busy

A node is judged against the median of the others, with a floor, so a slow host or a busy cluster blames nobody. Figures
are medians of the last ten seconds or so. A decaying mean was the first idea, but by arithmetic one pause of 2 s would keep
a node named for 12. A drive's mean for each second is the time waited over the operations ended, so that one that
never ends counts too.

Loss needs many samples: at 2% and five calls a second, one late answer takes ten seconds. TCP's own count of
retransmissions would be exact, but says nothing of a node that stutters, and the simulator has none. So one late answer
makes that host call 50 times a second for ten seconds.

Seconds until `status` named the node, with four nodes and three hosts on one busy machine:

| Fault | | Runs |
|---|---|---|
| All its answers dropped | `unreachable` | 3.5, 3.4 |
| 2% of its packets dropped | `lossy` | 9.0, 9.4, 6.9 |
| Stopped for 90 ms in each 100 | `slow` | 5.7, 5.5 |
| Its pool capped at 1 MiB/s, under one writer, with a floor of 2 s for a segment | `slow` | 24.7 |
| The same, with the floor at 1 s | `slow` | 4.8 |

The capped pool is the hard one: hosts soon send it little, so its queue stays short. A node 20 ms away was not tried on
real processes, since this kernel has no `netem`.

## The full file system

Free space is not stored, so after a start the pool took its holes for space that it owned. Each refused write shrank its
capacity for 5 s, and then it tried again. Writing into a hole to find out would cost a journal commit and a discard each
second. `fstatvfs` and the file's own size in blocks give the answer with neither. Capacity follows them only when under 4 MiB
are left: following them always would be truer, but every other user of the file system would then move data about.

## The advice to wait

After a pool's drive failed, its node's log still answered, so hosts kept it in their epochs. The census saw a member that
was down and said to wait, for ever. Counting the log as a copy would have been true, but that node is about to be stopped.
Hosts now leave it.

## Three more ways in which `ok` was untrue

- **No host was up.** Hosts that are down were a warning, however many. With all of them down nothing is served, and no node is
  watched, so it is `unavailable`. A cluster that has no host yet only warns, since its nodes are set up first.
- **A pool's data writes all failed.** The first error stopped the trial writes, which leave that verdict to the owner, and the
  owner failed only on a sync, which it then never reached. Letting the trials go on would miss a drive whose trial block works.
  So the pool writes the same place again for 3 s, and fails if none of that succeeds.
- **A disk could not be destaged.** Its host knew, and nobody else. Exports and clones of its snapshots waited without end. A
  time limit was rejected, since under overload a long wait is right. The owner now commits the cause to the disk's record after
  5 s, tied to its term and its progress so that nobody need clear it. A missing segment had not counted as such a cause at all: it
  looks like one that the cleaner has moved. One under a partial write is now given up like a damaged block, but only if the
  chain that names it is unchanged when read again afterwards. Counting tries would have lost a block that the cleaner moved twice.

## A mistake

The first version never told hosts or repair of any ailment, and most of its tests passed, since `status` makes its own
diagnosis. A `Duration` times a `size_t` is unsigned, so "never yet" plus that lay in the far future. Only the test that waits
for a rebuild caught it.
