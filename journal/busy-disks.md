# Busy disks: packing, destage, spreading and streams

**The problem.** Beside Vitastor a host lost on eight disks, on the tail of deep writes, and on streams.

Rates are from `bench/one-host`, with files in memory, on eight cores of a virtual machine whose other 24 had a load of 100 to 180. **Each is one run, and equal runs
differ by a quarter.** That machine gave Vitastor under half its usual rates. So they show directions, and no target was reached there.

## Blocks that will not shrink

µs for a block, and what is stored. The files were 40,000 blocks from the machine's own system. The mix is one of those to three random ones, shuffled.

| | Random | Files | Mixed |
|---|---|---|---|
| LZ4 on every block | 1.19 | 6.3; 51.31% | 2.6; 87.34% |
| **Sample 256 bytes first** | 0.16 | 6.4; 51.33% | 1.9; 87.34% |
| Sample 128 | 0.11 | 6.4; 51.34% | 1.9; 87.34% |
| Skip 15 blocks after 4 failures | 0.07 | 6.2; 52.06% | 0.5; 97.83% |
| zstd on every block | 3.84 | 18.1; 39.78% | 7.7; 84.39% |
| zstd after a slightly stricter sample | 0.18 | 17.7; 39.80% | 5.0; 84.39% |

Those samples alone were a mistake. They miss noise that repeats nearby, as the storm's data does, and its bytes sent for each one written rose from 0.58 to 0.86.
So 256 adjoining bytes must now look random too. That was not timed. On 20,000 blocks of each of the storm's three kinds, it stores exactly what LZ4 alone does.

Backing off loses five sixths of the saving on mixed data. Under fio's data LZ4 still has over a quarter of its former share of the profile.

## The cipher

libgcrypt takes 1.36 µs for a block, and 0.41 for an empty message. Keeping the key between messages saves 0.07. It was not kept: packing checks itself by decrypting, and a
bit that flipped in a kept key schedule would pass that check. AES alone takes 0.30, so about half of the time is the library's hash. Only another library would gain more.

## Spreading

A round of the balancer that finds two working disks on a loop now looks at that loop for 30 ms, and counts each disk with a queue as wanting a core.

| Eight disks at depth 16 | Writes a second | Host's µs |
|---|---|---|
| By the loop's time alone | 29,000 | 36 |
| **By queues** | 48,500; 57,900 under the profiler | 42; 38 |
| The same, on three loops and not seven | 54,800 | 34 |
| By queues, with tcmalloc in every process | 69,600 | 30 |
| With all of this entry, and writes taken in runs | 62,200 | 33 |

In the first row nodes also cost 91 µs against 54 to 83, so some of the difference may be noise. Once spread, five of the eight cores were busy, and no thread was full.
A write cost 12 µs in fio, 38 in the host and over 50 in nodes, much of it in waking threads. 250,000 a second allow 32 µs in all.

Waiting for the one heap's lock was 5% of the loops' time. A heap for each thread would break the promise of `memory`, and tcmalloc [moves first touches onto the loop](storm-device.md). So
a tail now frees a destaged record as each new one comes, and destage's lists are single allocations. What that leaves of the 5% was not measured.

Loops draw batches from one budget. A batch keeps only what it has beside the tail's own data, so many whole ones fit. That was not timed by itself.

## Destage

| One disk at depth 128 | Writes a second | p99 over median | Host's µs |
|---|---|---|---|
| 0.8.4, under the profiler | 40,200 | 5.9 | 38.6 |
| Sampling; nothing cached; lists and messages on workers. Under the profiler | 49,700 | 3.4 | 27.1 |
| And records freed one by one | 49,400 | 3.6 | 25.6 |
| And segments in the log's order | 55,300 | 3.0 | 23.4 |

The background threads went from 0.39 of a core to 0.14. **The target of 2 for the p99 is missed.** I expected the freeing of 8,192 records in one turn to be most of what remained, and the third row does
not bear that out. The map is still updated on the loop, in slices.

A segment in the disk's order has blocks from all over its batch's part of the log, so settling made many short reads. The log's order should end that, but it is **not proven**:
nodes took 41 µs a write with it and 28 without, and 25 to 42 in other runs without. I did not separate how much settling fell into each run.

Caching no destaged block until a disk had read from its tail was too strict: a first read after a snapshot missed. A disk now has 8,192 writes to show that it does not read them.

## One stream

It stayed at 530 to 600 MiB/s, against 601 for 0.8.4. **The target of 2.5 GiB/s is missed.** There are three limits, one behind the other.

1. **The client's socket** holds about 200 KB, so fio and the loop take turns. Twelve of sixteen requests waited before it. With fio's buffer raised to megabytes, 563 MiB/s became 763, and a request's time in the host
   went from 7 ms to 11. A server cannot raise that buffer.
2. **The nodes' writes** to files in memory, which went through threads that queue for the file's lock. `slow` gave nodes three quarters of the slowest requests' time.
3. **CPU.** A MiB cost 0.65 ms in fio, 2.8 in the host and 3.2 in nodes. So eight such cores give 1.2 GiB/s at most. The host's largest part is the cipher, twice, at about 0.8.

Receiving long messages on a helper thread (1cd619aa) gave 429 and 601 MiB/s, or 603 and 634 if it spun, against 536 and 603 without. It was reverted.
Taking a straight write's checksums once removes a pass and a wait for a background thread. It gained nothing that these runs could show.

## Together with the other work on requests

One run at 408d9575 or just before, with a load of about 70 beside it.

| | A second | p99 over median | Host's µs | Nodes' |
|---|---|---|---|---|
| One disk's writes | 58,200 | 3.5 | 28 | 24 |
| Eight disks' | 76,800 | 8.3 | 33 | 29 |
| First writes to clones | 65,600 | 6.3 | 39 | 35 |
| Eight disks' uncached reads | 72,200 | 6.2 | 27 | 29 |
| A stream, in MiB | 523 | 4.2 | 2,500 | 5,400 |

The stream cost nodes 5.4 ms a MiB, where earlier runs had 3.1 to 3.6. The cause was not found. Writes that were late and went through the log too would explain it.
