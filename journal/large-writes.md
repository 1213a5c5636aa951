# Large writes: through the log, or straight into the pool

Drafts A to E, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

A byte that goes through the log is written four times: to two logs, then to two pools. A large write
fills segments by itself, and could skip the log.

Two ways past the log were built. The first made the guest wait for a commit, and was dropped. The
[second](#the-second-attempt-a-pointer-in-the-log) logs a pointer to the segment, and is in use.

## The first attempt: wait for the commit

Commit 3c8e0cb. Aligned writes of 256 KiB or more queue for a batch, which is written as segments, added to
the map and committed, and only then answered. To keep the promises:

- A write goes through the log after all if the tail overlaps it, if any record is unacknowledged, if a
  snapshot's cut is waiting or arrives before the commit, or if the batch fails.
- No record is numbered for a range that is in a batch, even if that write's client has gone.
- The commit is conditional on the disk's record, so a deposed host has nothing acknowledged.

200 simulator seeds passed, 26 of them taking this path.

## Measurements

One disk, three nodes on one device. fio wrote 512 MiB (64 MiB at depth 1), and checked it from another
host. Medians of three alternating runs, on a machine overloaded by other work (load about 60 on 32 cores).
Speeds are far below a quiet machine's, but the log was quicker in each of the three pairs.

| | Log | Straight |
|---|---|---|
| 1 MiB at depth 16, MiB/s | 178 | 118 |
| The same until all is in the pool, s | 4.0 | 4.7 |
| Written to devices for it, MiB | 2,150 | 1,028 |
| CPU for it, host and nodes, s | 3.9 | 2.5 |
| 4 MiB at depth 16, MiB/s | 215 | 96 |
| 1 MiB at depth 1, MiB/s | 138 | 32 |
| p50 at depth 1, ms | 6.7 | 30 |

## Why the log was kept, at first

Going straight halves the device's bytes and saves a third of the CPU, but the guest waits for all of a
destage: two syncs for the segments, which a pool spaces 10 ms apart, the same for the map, and a commit.
That was 30 ms in every run, and a client's queue is all that can share it. It also puts etcd on the
path of a write, and a guest that copies a file would commit many times a second.

Two things might change the result, and neither was built then: overlapping batches, and sending the data to
the pool with only its address in the log. The second needs segments that no commit names to survive a
takeover and the sweep.

## What this showed about the log's path

Until all is in the pool, the log's path is only a little quicker. A disk destages one batch (32 MiB in these runs) at
a time, and the devices are idle for it while it waits for those syncs and the commit. So, by inference, beyond the
512 MiB that a tail may hold, destage sets the speed of one disk's sequential writes.

## Overlapping batches

So a disk that is two batches behind now writes the second while the first waits for its syncs and its
commit (36962a6). Three rules keep that safe, and the simulator fails within 25 seeds without any one:
batches commit in order, and none after a failure; partial blocks are completed only once the batch before
has committed; and a commit's floor stays below the next batch's segments, or a sweep deletes them.

One disk, 2 GiB in 1 MiB writes at depth 16, on an idle 32-core virtual machine. Each figure is one run.

| | MiB/s | Reaching the device, MiB/s |
|---|---|---|
| One batch at a time | 338 | 1,331 |
| Two | 534, 453 | 2,116, 1,796 |
| Two, on pools that were not written beforehand | 456 | 1,815 |
| Two, with neighbouring buffers merged in each send | 491 | 1,945 |
| That, with sends of 200 KB or more on the kernel's workers | 468, 470 | 1,853, 1,863 |
| That, and such receives too | 423 | 1,678 |
| Ceph | 676 | 1,363 |
| The device, with each write durable | | 1,962, 1,702 |

Two batches fill the device, so a third could add nothing. Credits played no part: in a traced run on another
machine, no grant was in force at any of the batches that were looked at.

**A wrong guess.** In memory, 64% of the host's loop was in `sendmsg`, so I expected it to be the next
limit, and moved large copies to other threads. The device gave out first, and that was not kept.

## What that left

Four writes for each byte allow a quarter of one shared device, which is 425 to 490 MiB/s here by
arithmetic. Ceph writes two. Only going past the log could close that gap, and at depth 16 it cannot: 16 MiB
at Ceph's speed allows 24 ms for each write, and the straight path took 30 ms with one in flight.

An import has no such limit on its depth, and needs nothing to be durable before its end. So the command
could write segments itself. That was not built. It would be a second writer to the pool, outside credits and
outside the guard that keeps room for the logs, and half of the device is at best level with Ceph.

## The second attempt: a pointer in the log

Destage by reference was meant to spare a stream its second pair of writes. It only puts them off: settling still writes them, and a
log that is two thirds full stops lending. So a long stream still reached the drives four times, and one disk wrote 175 MiB/s
against Ceph's 512 (a065e83, one run).

Draft A stores a large write as a segment at once, and then logs a pointer of one sector, as an ordinary record. The guest waits
for the segment and for one append. It waits for no map, no commit and no other write's batch, which were the first attempt's costs.

The pointer has a number in the disk's sequence. So order, fencing, takeover and snapshots treat it as any write, and the first attempt's
rules about overlaps are not needed. The price is a segment that holds acknowledged data and that no map names:

| Danger | Rule |
|---|---|
| The sweep deletes what an ended term did not commit, and a takeover ends the term | Such segments have the top bit of their term set, and a floor of their own. No change of owner raises it. It passes a segment only when no log can hold a pointer to it |
| A commit compares the group's version, so that no segment lands on a group that repair has already listed. Here there is no commit | The node makes that comparison, against a record that it read after its last inventory of the group |
| A snapshot's cut falls between the segment and its pointer, which then lies in another layer than the segment is named for | That write goes through the log, and the segment is discarded |
| A segment needs both nodes of its group, where the log needs any two of three | After three times the usual wait, and at least 50 ms, the write goes through the log |
| An older host takes the disk over | Nothing goes straight until the cluster's level is 2. An older cleaner takes the marked term for one to come, and deletes nothing |

A pool's two syncs cost a lone write more than the log does. So only a disk that keeps 4 MiB of large writes queued goes straight, and
only after 32 MiB of them.

At first the syncs kept their usual spacing, which was most of a straight write's time. Draft B drops the spacing while a guest
awaits a segment, or cuts it from 25 to 5 ms while the log is busy. That took depth 4 from 287 MiB/s to over 420. It also lets a
connection borrow 32 MiB, which is all that qemu-img keeps in flight. Draft C added `millpond_host_straight_bytes_total`.

### What it gained

Draft D, the commit before, against draft E. One disk, and three nodes with logs of 512 MiB on one virtual disk. fio wrote random data in 1 MiB
writes: 1 GiB at depth 16, half that at depth 4, and an eighth at depth 1. The import was a raw file of 1 GiB. Bytes and CPU are the kernel's
counts for the nodes and the host, until everything had settled. Medians and ranges of three alternating runs.

**The machine was busy**, with a load of 22 to 60 on 32 cores. So the bytes are the result, and the speeds and CPU are rough.

| | Device bytes for each: log | Straight | CPU for a GiB, s: log | Straight | MiB/s: log | Straight |
|---|---|---|---|---|---|---|
| Import | 4.3 | 2.1 | 6.0 (5.0–6.9) | 3.6 (3.2–3.8) | 429 (315–465) | 685 (482–869) |
| Depth 16 | 4.3 | 2.4 (2.4–2.5) | 7.6 (5.7–7.9) | 4.8 (4.3–6.9) | 494 (477–494) | 444 (438–521) |
| Depth 4 | 4.3 | 3.0 (2.6–4.3) | 5.7 (5.0–7.0) | 5.9 (4.5–6.3) | 455 (381–638) | 408 (294–476) |
| Depth 1, which never goes straight | 4.3 | 4.3 | 7.4 (6.2–7.5) | 6.8 (5.8–7.8) | 224 (211–239) | 266 (186–395) |

- An import writes half the bytes, takes 0.6 of the CPU, and was quicker in each of the three pairs.
- At depth 16 the drives are spared as much as 45%, but the guest was no quicker. The log's figure stops at the last answer, when some of
  its writing is still to come.
- Depth 4 is exactly the threshold. In one run nothing went straight, and in the others most did.
- Depth 1 takes the same path in both builds, so its row shows the noise.
- The first 32 MiB account for 0.06 of depth 16's 0.4 above two. Writes that were late and went through the log after all may be the
  rest. They were not counted.

It is kept for the bytes: they are what a stream takes from other guests, and what wears a drive.

## Exports

Timed until the file is synced, three runs gave 362 to 495 MiB/s against Ceph's 621 to 997. On another machine of the
same kind, one pair gave 805 against 285. There, qemu-img gave 828 and 1,029 with direct writes, 278 and 1,199 through
the page cache, and 845 and 1,019 into a preallocated file, so its options were left alone.

An export reads each byte from the device once and writes it once, as the device's counters confirm. So the fair
measure is qemu-img copying a plain file with direct I/O, straight afterwards. Against that, one cost was ours: to
find a host's socket the command asked for `status`, which waits for the next heartbeats. It now asks only for the
hosts. Medians of three alternating runs, each on a new cluster, on a busy 32-core virtual machine:

| | Before | After |
|---|---|---|
| Export of 2 GiB, MiB/s | 1,051 (1,023–1,198) | 1,191 (1,170–1,277) |
| The plain copy after it | 1,349 (1,233–1,508) | 1,334 (1,247–1,336) |
| Export of 1 MiB, s | 0.28 | 0.05 |
| Import of 2 GiB, MiB/s | 589 (528–622) | 596 (585–697) |

Ceph was not run again. The slow runs did not come back, on sparse pools or on pools filled beforehand, so their cause
is unknown. Two guesses were wrong: neither hosts nor nodes touch new memory during a first export, and nothing is left
for the final sync.
