# Streams, and eight busy disks

Vitastor was level or ahead on eight disks' uncached reads, on sequential writes and on the tail of deep writes. **It still is, and every target is missed.** Two changes save CPU.

Figures are from `bench/one-host`, set up as [beside Vitastor](beside-vitastor.md#method). **The other 24 cores had a load of 75 to 160**, and some runs fell to a third of their usual rate
with little more CPU for a request. So go by CPU. "Before" is the trunk of half an hour earlier, so it also lacks that time's other changes.
Commit 79c84d17 has the trials, most of which were switched within one cluster and run two to four times in turn.

## What changed

| | Before | After | Vitastor |
|---|---|---|---|
| **One loop for each two cores**, so four and not seven. Eight disks' reads, thousands a second | 76, 98, 127 | 119, 127, 118 | 153, 139 |
| Hosts' and nodes' µs for one | 52, 45, 39 | 36, 36, 38 | |
| Eight disks' writes | 82, 85, 59 | 85, 75 | not run |
| First writes to clones | 83 | 82 | not run |
| **A pool's loop writes its streams to a file in memory**, and no loop hands over a sync of one. Nodes' ms for a MiB | 3.0 | 2.2 | 3.2 |
| Sequential writes, MiB/s | 693 | 755 | 886 |
| Sequential reads | 1,778 | 1,837 | 1,147 |

The quietest pair of the first row shows no gain in speed. By itself, the number of loops gave this:

| Loops | 2 | 3 | 4 | 7 |
|---|---|---|---|---|
| Thousand reads a second; hosts' µs | 113; 15 | 125; 16 | 106; 22 | 106; 28 |

Hosts with 32 cores or more keep their 16. A host with nothing else on its cores might gain from more than half, and that was not measured.
The second change took nodes from 2.5 ms to 1.8 by itself, in three runs. **It gains nothing on a real drive.**

## Where the time went before

From `perf record` on all eight cores.

| µs for one of eight disks' reads | | Of which |
|---|---|---|
| Hosts' loops | 28 | Sending on TCP 6.5, the client's socket 4, receiving on TCP 1.5, entering and switching 3. Our code 10, where no function has over 0.7, and the cipher about 2 |
| Shards | 14 | The network 4.7, reading the file 3.6, our code 5 |
| Logs, confirming | 5 | The kernel 4 |
| fio | 12 | |
| etcd and the rest | 3 | |

The slowest hundredth was not divided. With reads unconfirmed, one run made 149,000 a second.
400,000 would leave 20 µs for a read, of which fio takes 11 and the kernel's part of a shard 8.

| µs for a MiB of a stream | | Of which |
|---|---|---|
| fio | 630 | Making and marking the data 310, sending 260 |
| The host's loop | 830 | The client's socket 220, checksums 120, sending 100, waking others 70 |
| Its helpers; the kernel's workers | 1,240; 550 | The cipher, twice, 800; sending both copies |
| Pools; their threads for files | 1,110; 1,260 | Receiving 320; new pages 400, waiting for the file's lock 200 |
| etcd; logs | 330; 160 | |

A write spends 4 ms of its 20 in the host, and the rest before the socket. fio's thread alone allows 1,600 MiB/s, and eight cores about 1,400.

Deep writes' p99 was 2.4 to 4 times their median in most runs. Pauses of 3 to 7 ms in fio's samples fell together with the map's update on the loop, with the assembling of a batch, and with other processes.
Samples were too sparse to prove any of them.

## What failed

| Tried | Result |
|---|---|
| A helper receives long payloads, now that nodes are quicker | 783 and 769 MiB/s, or 783 and 723 if it spins, against 778 and 862. The loop had time to spare, so it is not the limit |
| The loop polls while a payload arrives | 755 and 771 against 788 and 793 |
| Workers wake each other, and the loop only the first | 808 and 749, and the loop's CPU was the same |
| Long sends always go to the kernel's workers | 842 and 764, and 6% of the loop |
| Neighbouring pieces of a send as one | Nothing that stood out from the noise |
| All transfers of files in memory on the loop, in pieces | As cheap as what was kept. But a cancelled write was no longer whole or absent, and sequential reads' p99 rose from 19 to 25 ms |
| A connection waits 0.1 or 0.3 ms for more reads | Logs 4.8 and 3.7 µs against 5.4. Hosts and the rate gained nothing |
| `SCHED_BATCH` for loops; polling after a long turn | Logs 4.0 µs, and no steady gain in the rate; nothing |
| For the tail: quarter-length slices of the map's update; yielding while assembling; slices of 0.3 ms for loops | p99 over the median 1.3 to 2.8, 2.1 to 2.7 and 2.0 to 3.3, against 2.4 to 3.9. The first had one run at 10,000 a second. Worth repeating on a quiet machine |

I expected larger batches to make seven loops as cheap as three. They did not, so my guess is that the rest is cold caches, in threads that keep changing cores.

Not built: a log that receives into its write buffer, whose copy is 0.7 µs of a write's 75, and answers by range. Nor do shards submit a turn's reads together, which would only show on a drive.
