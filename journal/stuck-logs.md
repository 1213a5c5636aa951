# Two copies for writes that cannot be destaged

[Recopying](bugs/logged-writes-stay-on-one-copy.md) left two cases on one copy: a record that rots in a log which keeps running, and logs that are full.
Figures are from the simulator unless it says otherwise.

## Rot

| Option | Result |
|---|---|
| The owner recopies when a log asks | Not built. It needs an open disk, and a disk that lacks its key or its host is not open. The copy goes into the open epoch, so the bad entry stays, and its log remains a useless witness for the disk |
| **The log fetches the record itself** | Kept. It needs no owner, key, metadata or new message |

The plan was the first. But a lost entry keeps its checksum, so the log can tell a good copy from any other log, in any epoch, and store it as the compactor stores
one that it copies forward. It waits 3 s first, since destage is cheaper. It asks the other logs eight at a time, because without the metadata it cannot know which are the epoch's.

`Checking.ItFailsWhileABadRecordCannotBeDestaged` demanded the old failure. It now has the log cut off from the others, and another test shows the mending.

## Room: the first attempt

Of three equally full logs, each survivor must take half as much again as it holds. The test fills logs of 20 MiB with etcd down, kills one node, and later wipes two logs.

| Option | Result |
|---|---|
| No reserve | Acknowledged writes are lost |
| The takeovers' reserve | Not built. It is a sixteenth of a log, and a third is needed |
| Never promise the last third of the chunks | 2 of 78 records found no room. Three eighths failed too |
| Stop a host that says that it hears no manager | Not run. That signal is about managers and pools, and may miss an etcd that is down |
| Stop at about half, once a log has had no release for 10 s | No write is lost, but it hangs healthy hosts. Taken out |

The fixed reserve was the first choice, since it has no state. It failed for two reasons. A host needs promises from any two logs, but sends a record to its usual ones
first, so one log passes its line; the limit must also refuse. And it shrinks a healthy log: owners were asked to destage 303 to 315 times where 180 to 240 are
allowed (`LargerLogTest.OwnersAreAskedEvenlyAndForLargeBatches`).

The last option's line was at eight fifteenths, not two thirds, because the compactor leaves chunks that are three quarters full. At exactly half,
`KnownRoomFaults.HostsThatTakeTheRoomInTurnWithoutAManagerTakeNoMoreThanThereIs` wrote 30.1 MB of the 30.7 that it needs.

It passed the simulator, the drills and the test, and was then tried by another model on real processes. A host that was cut off or dead held over half of the logs. An idle disk
on a healthy host had nothing to release, so the logs counted as stuck, and its writes waited for ever. A log that also tried the metadata every 2 s, and spared hosts that could destage,
mended that, at the price of more state. But the rule still halved what guests can write while etcd is down.
And it was no whole cure: a log cannot tell a burst from a stall until time has passed, and without the metadata only an epoch's own members can take copies.

The test of that mending went with the rule. It needs the logs to stop at half: with no reserve, two hosts that are cut off may fill them, and one seed of three then waited.

## Room: the second attempt

Every option above takes the room from guests, inside the log. It has to come from outside.

| Option | Result |
|---|---|
| The log's file grows | Not built. A log on a block device cannot, and that is the usual drive |
| Room set aside when a log is made | Not built. Logs of 0.8.4 would never gain it, and a healthy cluster would pay for it |
| Ordinary segments in a group of their own | Not built. Listings, repair and the reports would all have to skip that group |
| **The log overflows to its pool** | Kept. The pools already keep back the room for a lost domain, and a log is a sixteenth of its pool |

Only a record whose mark is its own number overflows, and only after the log has refused it. So admission, promises and the reserves are as they were, no rule asks
whether a host is stuck, and hosts and messages are unchanged. The pool takes such a batch only within repair's limit, which leaves room to destage all that the log holds.

The records join the log's index at positions past any log's end. So surveys, fetches, releases, audits and the mender needed no new case. They are left out of the log's live bytes and credits, or
they would hold healthy hosts back after the log had emptied. They are never lent to scattered segments. A batch is sealed with the node's id and not the log's secret, since it may be the last copy when that log is replaced.

The test that was expected to fail passes with the same load: 12 disks fill three logs of 20 MiB, and every acknowledged write is read back from the one log that is left. It also passes with a power cut of that node
between. No batch overflows before the node is lost, and all are erased once the disks destage.

The same was run once on real processes, with six disks. Guests wrote 20.6 MiB before all were stopped. Within 65 s of the loss the two other pools had grown by 4 and 8 MiB,
and after `kill -9` of every node and host all of it was read back from the one log of 20 MiB and its pool.

**Faults in a batch.** At first a start read each batch's table once. One wrong read erased the batch, and one failed read left it out, which lost acknowledged writes where it was
the last copy. A lasting bad sector kept its room for good. A start now tries as it does for the pool's index, and then frees the batch. Rot and bad sectors in the data, a pool that was wiped,
and a power cut during the erasure did no harm, on one seed each.

**What still limits it.** A copy needs room in the log or in the pool, so it waits while both are full, as a rebuild does. Without the metadata only the epoch's spare can take it.
Plain records, from before 0.8.0, do not overflow, since the pool would not know to wipe them.
