# A manager in a pool of 200 TB

Figures are from `bench/many_disks.py`, with one manager, 12,000 disks and 84,000 snapshots. The machine was shared, at a load average near 100,
so bytes and counts are steadier than times. Each is one run. A model wrote the code and this entry.

## One disk among 84,000 snapshots

`snapshot ls` took 1.03 s in 0.8.0. It decoded every layer and snapshot to find the sizes, and then all of them again for a census.
The cause is that a layer's record does not name its children, and what a removal frees depends on them.

| Option | |
|---|---|
| An index of children in etcd | Not built. Every commit that makes or merges a layer would change, on hosts too, and old hosts would not keep it |
| Ask the cleaner's census | Not built. A round holds it still for seconds, so it is never of the present |
| A second census without the maps, brought up to date for each question | Built: `cleaner::Usage`. The maps of one chain come from the mirror |

It follows changes in the background once there are 500 layers. Otherwise the first question after a storm would find the ledgers
too short, and read everything.

| Whole command, median of 7 | 0.8.0 | Now, built with -O1 |
|---|---|---|
| `millpond --version` | 30 ms | 23 ms |
| `snapshot ls` of a desktop, with 100 blocks in each snapshot | 1,031 ms | 35 ms |
| `disk info` | | 35 ms |
| `snapshot ls` of the image | | 94 ms |

An earlier run gave 31, 49, 46 and 136 ms. None of 16 at once lacked its sizes. The image's time goes to the records of its 12,000 children, which are
fetched though the walk needs few. A desktop with large maps takes as long as they take to read. That may now be 15 s and not 3, unless a group is silent.

## A night's snapshots

The 24-disk command pauses writes and needs one commit, so it cannot grow. `create-each` gives each disk the ordinary order. Three things stood in the way,
all found by reading:

- A snapshot's commit leaves a receipt under its command's id. With one id, the second disk would have taken the first one's receipt for
  its own, and been skipped with success. Each disk gets an id derived from the command's.
- No cut may be made later than 5 s after the client's hello, so that a client that gives up can outwait it. The window now begins again with each ping.
- An unanswered order ends an ordinary command's attempt. One deaf host would have denied 11,970 disks their outcomes. Disks queue by host,
  and the manager ends the era itself before it answers.

`snapshot rm` told every host of every disk, one call at a time: 4.8 million calls for 400 hosts. One call to each does the same.

| | Time | A guest's writes: p99, longest | Failover of a host with 30 disks |
|---|---|---|---|
| Nothing | | 1.4 ms, 2.6 ms | 1.59 s |
| `create-each`, 12,000 attached disks | 20.3 s | 7.1 ms, 16 ms | 1.59 s |
| `rm-each` | 5.1 s | 5.6 ms, 9.8 ms | |

With no host dying, an earlier run took 17.8 s, and the p99 went from 3.4 to 4.8 ms. All processes shared ten cores with etcd.

The pace of 800 a second is a choice, and sets the time: 15 s of it. Each snapshot is followed by a destage, and its commit is as urgent as a takeover's.
The attached disks were idle, so the destages of real tails are not in these figures.

## Totals in place of segments

0.8.0 peaked at 1,282 MiB with 10 million segments and only 2,000 disks, and listed all 20 million copies again when one node restarted.

| Option | |
|---|---|
| Pack each segment into about 12 bytes | Not built. It would fit in 1 GiB, but ranking and listing would still grow with the pool |
| Nodes keep totals for each layer | Not built. A manager cannot tell two copies of one segment from two segments, while nodes are away or a third copy is made |
| Totals for every layer, and the segments of a few at a time | Built: `Stock` and `Rotation`. A pool of under 500,000 segments never closes a layer |

The design had each manager follow only its own layers. Each keeps totals of all, since billing, the copies of images and the cleaner's goal need them,
and they are about 200 bytes a layer. The price is that each manager lists the whole pool at its start.

Deleting needs what it did: a listed segment, a later census and a scan. A closed layer has no segments in memory, so nothing of it can be deleted.
Half of the simulator's seeds now hold 4, 16 or 64 segments.

| | 0.8.0, 2,000 disks | Now, 2,000 disks | Now, 12,000 disks |
|---|---|---|---|
| Peak with 10 million segments | 1,282 MiB | 143 MiB | |
| Peak with 50 million | 5,422 MiB | | 348 MiB |
| CPU of the first listing of those | 12.3 s | | 15.3 s |
| Copies swept after a node's restart | 100 million | | 0.6 million in 30 s, which is the usual pace |

The stand-ins' layers have empty maps. A real manager adds its cache of pages (256 MiB), the maps' roots and the tallies of the open layers.

Wrong guesses:

- That the nodes' word of changes could be summed. It named each segment's last fate, so one that came and went between two
  questions was subtracted and never added. The first test caught that. Reading on showed that settling told of a segment a second time, and that an erasure left out its packed size.
- That a layer with any garbage should be visited again when the pool is idle. That would have read every map each hour for ever.
  Now only a change, unfinished work or a need for room brings a layer back.

## `check`

It held an inventory of the whole pool: 24 bytes a segment, and more while it sorted them. Now it takes 125,000 segments at a time, each lot with a new census.
A merge can move a layer that is still to be read into one that has been. So what is left to do is kept as the layers in segments' names, and each leads to its present heir.

A check that lives in one manager, and is polled, was rejected: each call of a client may go to another manager. The checkpoint in etcd serves both for progress and for going on.
It holds no findings, which have no bound. It names the groups in which something was found, and its place among the maps stops at the first fault.
Trying it on real processes showed that a manager went on with an interrupted check, for nobody, and then erased the checkpoint. The client's pings now name the run, and it stops without them.
A plain `check` never resumes, since it promises to find damage done a moment ago.
