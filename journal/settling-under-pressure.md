# Settling under pressure

## The problem

A log that was two thirds full refused references, so hosts sent 4.0 bytes for each one written. [The first design](destage-by-reference.md#when-to-settle)
chose that by counting the drive's work. At the site it was links that ran out.

## Both ways, on capped links and drives

In the simulator, one seed each, before blocks were packed: 48 disks write 4 KiB for 40 s to three logs of 128 MiB. Caps are multiples of what guests ask of a
log. A log and its pool share one queue, in which a request costs 4 KiB more unless stated. Cells are writes served, bytes sent for each written, and p50 / p99 in ms.

| Link, drive | Never settle | Always settle | Choose (first version) |
|---|---|---|---|
| Both ample | 100%, 3.8, 0.7 / 1.2 | 100%, 2.1, 0.7 / 1.2 | 100%, 2.1, 0.7 / 1.2 |
| 1.4, ample | **71%**, 3.8, 4,100 / 12,000 | 100%, 2.3, 2.2 / 410 | 100%, 2.3, 2.2 / 410 |
| Ample, 10 | 100%, 3.9, 1.0 / 5.8 | 100%, 2.1, 1.9 / 11 | 100%, 3.4, 1.0 / 8.9 |
| Ample, 5 | 100%, 4.0, 1.7 / 22 | 100%, 2.7, **13** / 43 | 100%, 4.0, 3.2 / 27 |
| Ample, 16 with 32 KiB a request | 99%, 3.8, 1.2 / 5.9 | 100%, 2.6, **8.4** / 20 | 100%, 3.9, 1.2 / 11 |
| Ample, 2 with free requests | 91%, 3.8 | **80%**, 3.0 | 86%, 3.7 |
| 1.4, 5 | **75%**, 3.5, 4,200 / 12,000 | 100%, 2.3, 70 / 3,000 | 100%, 2.3, 33 / 2,400 |

Neither wins everywhere, so the node measures. It times its log's queue, and hosts say in their renewals how long they queue in all. The rest is the links'.
The trial costs a slow drive a second or two, which shows in the last column. The `wrap` drills keep four of these rows.

## What went wrong on the way

| Version | Result | Cure |
|---|---|---|
| Pinned chunks left out of the log's room, as before | Nearly all are pinned while lending, so guests were held back for 0.3 s at a time | They count as room while settling keeps up |
| Paced by the bytes of records | Padding made the log fill 1.7 times as fast: 2.46 sent | Paced by chunks opened |
| Lend to seven eighths at once, and give up when that is reached | With a slow pool the log was left an eighth of itself. `killed` stalled for 3 s | The speed must be proved first, and arrears end it early |
| The pool's smoothing left alone | 3.9 sent on real processes, with a p99 of 1 s. By reading, it held settling to the log's own speed | The settler states its speed. With the cure above, 2.2 |
| Any queue that is not the drive's is a link's | `crowd` swung by 200%. Inferred: a full log's refusals look like a queue | Not believed within 5 s of a wait for credits |

Logs under 32 MiB are never pressed. On one of 16 MiB, a host that was cut off from the managers filled it in under the 5 s after which it must yield, and
no pins were left to give the others room. A larger log that one host can fill in 5 s has the same weakness, whenever it has no pins.

## Not built

**Reading in the log's order, or from memory.** Settling made about 64,000 reads for 80,000 blocks, and read 1.4 bytes for each. A real log's segments each span half a minute
of it, some gigabytes, so a batch that fits in memory covers a percent or two of its span. Either would help only a benchmark's small logs.

## Disks that are not clones

Their small writes now stay on their logs' nodes too: 2.2 sent against 3.4, with 180 full copies on six nodes. Three things spread them later. Hosts leave a
node that is 5% fuller than the rest, repair moves groups, and the cleaner writes an image again. Batches whose writes average 64 KiB or more are still spread at once,
since an image is often booted before the cleaner has had a quiet time. So those are still sent twice, unless they go straight to the pool.

## Latency with logs that wrap

With 300 desktops for 10 s, in memory, on ten cores of a shared machine, the p99 of writes was 5.1 ms with logs that wrap and 7.5 with logs that hold the storm. A second pair,
on a less optimised build, gave 2.9 and 4.0. Hosts sent 2.2 and 2.3, against 2.1. Wrapping should not be the quicker, and the lag of the client moved likewise, so this shows only that there is no cliff.
Nodes used 59 to 60 µs a request, against 52 to 54. The slow moments were not profiled.

## Logs that wrap, on too few cores

With 1,200 desktops and four wraps, on 32 cores of which a hypervisor was taking some away, the p99 of writes was 108, 13,369 and 4,391 ms, against 5.1, 7,078 and 17
for 0.6.0. More was taken from the new program each time. A model looked for a cliff with `bench/storms synthetic:N:--log-wraps=4`, in memory, on ten cores.
Other work ran on those too (the machine's load was 50 to 270), so **no latency below is that of a quiet machine**. Each cell is one run:
p50 / p99 of writes in ms, then µs a request on hosts and on nodes. "Never pressed" is the new program with settling under pressure taken out.

| Desktops | New | 0.6.0 | Never pressed |
|---|---|---|---|
| 420, profiled | 4.4 / 24, 79, 63 | 3.7 / 28, 72, 56 | |
| 600 | 12 / 219, 67, 56 | 10 / 74, 70, 47 | 12 / 58, 78, 48 |
| 600, profiled | 18 / 112, 74, 52 | | 56 / 1,819, 90, 54 |
| Two clusters at once, 270 each | 30 / 307, 64, 51 | | 56 / 1,294, 77, 54 |
| The same, 300 each | 30 / 242, 71, 58 | 28 / 176, 68, 52 | |
| The same, 360 each | 166 / 2,589, 58, 45 | 336 / 6,291, 78, 58 | |
| Again | 223 / 3,342, 61, 47 | 496 / 6,160, 77, 57 | |

Two clusters at once suffer the same neighbours, though their storms do not begin in the same instant. Both programs reach seconds when the cores run out, and
neither is always the worse. So no cliff of the new program's own was found, nor is one ruled out. Short of that point, at 420 desktops, hosts and nodes together
use 11% more CPU, which should bring it that much nearer. By the profile:

| What is new | µs a request |
|---|---|
| The cipher, on a host's loops and their helpers | 4.9 |
| A host's background threads, where the destage unpacks small blocks for the cache | 1.5, of which the cipher 0.9 |
| Checksumming a record twice in the destage | Nothing seen: 53 samples of checksums on those threads in either program |
| Nodes: 2.5 in the kernel's I/O threads, where settling reads the log back, and about 1 each on the log's, the pool's and the shard's thread | 5 (7 by the benchmark's count) |

Three guesses, and no change:

- **Unpacking for the cache.** A build that offered the cache no whole blocks, run beside the ordinary one, used 62 µs against 63, with a p99 of 135 ms against 147.
  It fetched 99% of images' reads against 93%, and its nodes used 55 µs against 50. That is no gain.
- **Settling takes the logs' time.** Without it hosts send 3.9 bytes for each written instead of 2.3, and use 11 to 16 µs more. Nodes save 8 at best.
- **Credits brake, since settling frees the log too late.** Waits for credits were not counted. But the p99 of reads, which need none, was within a fifth of that
  of writes in every run, and hosts sent 2.3 in every run of the new program, so nodes went on lending. That points to the cores.

What could still be saved is in the cipher, which decrypts each write at once to check it. That guards the data, and stays.
The comparison at 1,200 desktops is still to be made on a machine that keeps its cores.

## The cliff that this missed

There was one, past the knee: see [the bug](bugs/a-node-took-a-want-of-cores-for-a-slow-drive.md).
