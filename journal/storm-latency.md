# Where the storm's p99 goes

The first storm had a write p99 of 5 to 13 ms at 600 desktops, and fell behind by seconds at 1,800
([baseline.md](baseline.md)). The floor, at the same write rates and with no reads or destage, had 1.7
and 3.0 to 3.6 ms. These experiments looked for the difference.

All are single runs of 8 to 12 s on an otherwise idle 32-core virtual machine with one virtio disk,
before prefetching, with timers around each device call and each turn of the loop. The hypervisor's own
load moved p99 by a factor of up to two, which is more than most of the changes did. So only large
effects count.

## It is not our loops

At 600 desktops a host's turn took 10 µs at the median and 0.2 ms at p99, and its code ran for 7% of the
time, out of the 24% of a core that it used. The rest is the kernel: wake-ups and TCP. A log's write took
0.47 ms at the median and 1.7 ms at p99, against 0.17 ms on an idle disk of the same kind, and each log was writing 92% of
the time. A guest's write waits for the batch in flight and then its own, on the slower of two nodes. So
a write's median of 1.7 ms is mostly the shared device.

## What was tried

| Change | Desktops | Write p99, ms | Read p99, ms | Kept |
|---|---|---|---|---|
| None | 600 | 6.7, 4.7 | 3.7, 2.9 | |
| The heap not touched ahead | 600 | 4.6 | 2.9 | [reversed later](first-touches.md) |
| Pools and etcd in memory | 600 | 4.0 | 2.9 | a diagnosis |
| Pool files filled with zeros first | 600 | 182, and 38 with etcd in memory | 28, 6.6 | no |
| None, while the hypervisor was busy | 900 | 10.0, 7.7 | 7.7, 4.2 | |
| Then: 100 µs scheduler slices | 900 | 8.5 | 5.0 | no |
| Then: those, and workers at idle priority | 900 | 9.6 | 5.9 | no |
| Then: waits not counted as I/O | 900 | 9.1 | 5.0 | no |
| Then: commits spaced by 20 ms, and etcd's collector relaxed | 900 | 8.2 | 4.7 | yes |
| The heap not touched ahead, once the hypervisor was quiet | 900 | 5.6 | 3.7 | reversed later |
| Then: log writes 0.7 ms apart | 900 | 6.3 | 3.8 | no |
| Then: slices, priority, waits and commits together | 900 | 4.9 | 3.3 | in part |
| Then: those, with smaller pool writes, rarer syncs and more client threads | 900 | 5.1 | 3.7 | no |

Spacing commits is kept for its CPU, not its latency: etcd went from 1.2 cores to 0.75, in three runs
against seven.

## Wrong guesses

**Page faults.** A profile gave 26% of a host's time to first touches of its growing caches, and on this
hypervisor a touch costs 2 to 14 µs and sometimes several milliseconds. Commit e03de51 had a worker touch
the heap ahead of the loop. The hosts used as much CPU as before and p99 was no better, in both
comparisons, so it was taken out. That was the wrong experiment: see [first-touches.md](first-touches.md).
A heap in huge pages is worse here: one fault took up to 17 ms.

**The file system's journal.** First writes to a sparse pool cost journal commits, so I expected a filled
file to help. It made things far worse, probably because the hypervisor was still writing the zeros
back. With the pools in memory altogether, p99 improved by less than a millisecond.

**The scheduler.** Threads waited 20 to 45 µs on average for a core. Shorter slices changed neither that
nor the tail.

## The first second

Every storm's p99.9 was 20 to 30 ms, and all of it came in its first two seconds, in writes as well as
reads. I put it down to cold caches. But CPU use in those seconds was flat, and a cold cache does not delay
a write.

Hosts and nodes open connections as a storm begins, and so outgrow their table of file descriptors. In a
process with threads, Linux doubles that table only after an RCU grace period, with the caller asleep.
The table is now sized at the start, before any thread exists. In one pair of runs at 600 desktops, the
first second's write p99 went from 23 ms to 4, and the storm's p99.9 from 29 ms to 8.6. It was the largest
gain of all, and no profile of CPU could have shown it.

## The device

A block trace showed two more things.

- io_uring holds back the disk requests of one submission until it has made that submission's sends. A log
  write waited 60 to 150 µs behind the previous batch's answers. Disk requests now go in a call of their own.
- This virtual disk seems to serve its queue in order, and to report nothing until the queue is empty: twenty
  requests would complete together after 1.5 ms of silence. So each request takes as long as the device
  stays busy. It also wrote space for the first time at 0.95 GB/s, against 2.4 GB/s for overwrites.

That led to [overlapping batches](overlapping-batches.md), [even destage](log.md#when-to-ask-for-a-destage)
and [a paced pool](pool-store.md#pacing-by-the-log).

Pools that were filled beforehand did better in storms of 10 s (write p99 about 6 ms against 7.4 to 10, at
900 desktops), and far worse in some of 20 s, with stalls of 0.1 to 1 s that also hit `baseline`. In one
such stall the logs were under half full and no disk was being slowed. I took them for the hypervisor
writing back. Stalls of that size later proved to come from [memory](first-touches.md), on sparse pools too.
At 0e33c28 and 900 desktops, filled pools gave write p99s of 51, 150 and 1,409 ms, and `baseline` 7.6, 20 and 176. The floor
had 1.8 to 2.3. Two later runs on filled pools and used memory gave 8.1 and 5.0.

## Comparing within one run

Whole runs differ by more than most changes are worth. So each variant was switched on for 150 ms at a time,
in a shuffled order, by a clock that all processes read, and each request counted for the variant under which it
ended. The figures are a write's time in the host, in storms of 900 desktops for 16 or 20 s.

| Variant | Median, ms | Unchanged, in the same run | p99 | Unchanged | Kept |
|---|---|---|---|---|---|
| The log and the pool write from huge pages | 2.06; 1.18 | 2.29; 1.23 | 7.8; 4.1 | 9.7; 4.4 | yes |
| Batches overlap across the end of a chunk | 2.27 | 2.29 | 9.7 | 9.7 | no |
| A log write does not write its inode (unsafe; a diagnosis) | 2.26 | 2.29 | 7.4 | 9.7 | no |
| Batches overlap after 150 µs, not 400 | 1.79; 4.75 | 1.70; 4.86 | 6.1; 16 | 6.2; 20 | no |
| After 900 µs | 1.93; 4.72 | the same | 5.8; 15 | the same | no |
| Pool syncs 8 ms apart, not 25 | 1.90; 5.15 | the same | 8.2; 21 | the same | no |
| 60 ms apart | 1.70; 4.62 | the same | 6.3; 17 | the same | no |

I had expected most from the second row, since these small logs close a chunk every 20 ms. In whole runs
the gain of huge pages is lost in the noise: p99 was 5.4, 5.6 and 6.3 ms with them, and 5.4, 5.5 and 6.3 without.

The method misleads when a variant can put work off. Smaller pool writes, one at a time, looked a third better,
only because their backlog fell on the unchanged slices. In whole runs they gave 5.3 and 5.6 ms, against 4.7 and 6.3.

## CPU

A host spends about 75 µs on a request, half of it in user code, with a flat profile. Its thread is woken
1,700 times a second, and finds its caches cold each time. Three storms of 300 desktops ran side by side, so
that they met the same noise. None of these was committed.

| Change | Hosts' cores, against the unchanged storm beside it |
|---|---|
| At most one turn of the loop in 0.3 ms | 2.4 against 2.3, and 1.2 ms more on the median write |
| The same, 0.7 ms | 2.1 against 2.3, and 2.6 ms more |
| tcmalloc; mimalloc | 2.25 against 2.33; 2.2 against 2.3 |
| A heap touched beforehand; the same in huge pages | 2.4 and 2.3 against 2.5 |
| Link-time optimisation | 2.35 against 2.33 |

Pinning each thread to a core saved hosts a sixth in one run, and gave no better p99 in several. Timers moved
to a B-tree, and the block cache now prefetches its table's memory; neither showed above the noise.

etcd takes 0.7 cores at any size of storm: about 0.6 ms for each key that is read or written, with 67 MB/s
of garbage. Its JSON gateway is the likely cause, and speaking gRPC is the thing to try.

## Reads of new images

The quickest clone of each image misses every cache, which sends 6,000 reads a second to the device. Reading
32 blocks around each miss, tried on one node in three, removed a third of them. It was not kept: it pays
only while whole images fit in the nodes' caches, as they do in a short benchmark, and in a ten-minute storm
it would read 32 blocks to use two.

## The limit

The storm writes about 4.2 bytes for each guest byte, and its writes average 5.5 KB. By arithmetic 1,800
desktops need 1.6 GB/s, with thousands of flushes a second. In storms of 1,500 and 1,800 desktops this disk
gave 0.83 and 0.97 GB/s, with reads waiting 7 to 10 ms in its queue. With the pools in memory, 1,800 desktops
used 29 of the 32 cores, and still fell behind. So on one machine it is short of both disk and CPU.

Writing each byte once, by turning log chunks into segments where they lie, would halve the first. It needs
the log and the pool to share an allocator and a cleaner, and was not built.
