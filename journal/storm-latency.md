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
| The heap not touched ahead | 600 | 4.6 | 2.9 | yes |
| Pools and etcd in memory | 600 | 4.0 | 2.9 | a diagnosis |
| Pool files filled with zeros first | 600 | 182, and 38 with etcd in memory | 28, 6.6 | no |
| None, while the hypervisor was busy | 900 | 10.0, 7.7 | 7.7, 4.2 | |
| Then: 100 µs scheduler slices | 900 | 8.5 | 5.0 | no |
| Then: those, and workers at idle priority | 900 | 9.6 | 5.9 | no |
| Then: waits not counted as I/O | 900 | 9.1 | 5.0 | no |
| Then: commits spaced by 20 ms, and etcd's collector relaxed | 900 | 8.2 | 4.7 | yes |
| The heap not touched ahead, once the hypervisor was quiet | 900 | 5.6 | 3.7 | yes |
| Then: log writes 0.7 ms apart | 900 | 6.3 | 3.8 | no |
| Then: slices, priority, waits and commits together | 900 | 4.9 | 3.3 | in part |
| Then: those, with smaller pool writes, rarer syncs and more client threads | 900 | 5.1 | 3.7 | no |

Spacing commits is kept for its CPU, not its latency: etcd went from 1.2 cores to 0.75, in three runs
against seven.

## Wrong guesses

**Page faults.** A profile gave 26% of a host's time to first touches of its growing caches, and on this
hypervisor a touch costs 2 to 14 µs and sometimes several milliseconds. Commit e03de51 had a worker touch
the heap ahead of the loop. The hosts used as much CPU as before and p99 was no better, in both
comparisons, so it was taken out. Huge pages are worse here: one fault took up to 17 ms.

**The file system's journal.** First writes to a sparse pool cost journal commits, so I expected a filled
file to help. It made things far worse, probably because the hypervisor was still writing the zeros
back. With the pools in memory altogether, p99 improved by less than a millisecond.

**The scheduler.** Threads waited 20 to 45 µs on average for a core. Shorter slices changed neither that
nor the tail.

## The limit

The storm writes about 4.2 bytes for each guest byte, and its writes average 5.5 KB. By arithmetic 1,800
desktops need 1.6 GB/s, with thousands of flushes a second, from a disk that gave 1.9 to 2.4 GB/s to plain
sequential writes. With every file in memory that storm still fell behind, using 22 cores besides the
kernel's threads. So on one machine it is short of both disk and CPU. What is left to gain is in fewer
messages ([prefetch.md](prefetch.md)) and in writing less, and not in tuning.
