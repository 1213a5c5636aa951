# One disk's speed, and one request's cost

All figures are from a 32-core virtual machine that other work kept at a load of 30 to 60. Timed runs had ten cores to
themselves, and each figure is one run. CPU times repeat to about a fifth. Speeds of streams varied twofold. Unless stated, hosts did not yet
pack their writes. `bench/one-host` gives the rows.

## The roofline

The client is the first limit. One fio job, against a server that only reads requests and answers them:

| | That server | The target | What else bounds it |
|---|---|---|---|
| 4 KiB writes at depth 128 | 91,000 a second | 100,000 | The loop pays 4.5 µs to receive a write from a unix socket, and 4.2 to pack and prove it: 115,000 |
| 4 KiB reads at depth 64 | 146,000 | 200,000 | The loop's sockets take 8 µs, and decryption 1.4: 105,000 |
| Sequential writes | 1,376 MiB/s | 2,000 | A unix socket holds 208 KB. Two copies on one device allow half of its 1,784 MiB/s |
| Sequential reads | 2,516 MiB/s | 85% of the device's 2,349 | |
| One write at a time, on disk | 67 µs | 200 | A durable write took 140 µs, where the target assumes 58 |

So three of the targets could not be reached here by any server, and the work went by CPU time and by profiles.

## Polling for a client that writes one at a time

Such a write wakes the host twice and each log twice, and a wake-up cost about 35 µs. Now a loop polls for 1 ms after each answer, once 64
answers in a row have gone to one client, one at a time and less than 1 ms apart (5347785).

| Median, µs | Sleeping | Polling | CPU for a write, host and nodes: sleeping | Polling |
|---|---|---|---|---|
| On disk | 420 | 277 | 354 | 891 |
| In memory | 257 | 105 | 356 | 410 |

The price is three cores while it lasts. So any other client's write halves the count, and a storm never starts it. The loop yields on each round, and rests
for 50 ms once another thread has kept its core for 0.5 ms. I did not try polling after any short sleep, as a hypervisor does: a log's thread would
then spin through every storm.

## Streams

I expected the pool's two syncs to be the limit. They are one of three.

**The queue was in the client.** fio saw 30 ms for each write while the host's slowest took 13, and in some runs not one write
of 2 GiB went straight. The log answered as fast as the socket delivered, so the host never saw the 4 MiB of queue that make a stream. Now overlapping large
writes get 20 ms of straight writing after 64 MiB, and after each 512 MiB from then on. A deep queue shows itself within that, and a shallow one goes back to the log.
It gained nothing in the two pairs that timed it: 656 and 721 MiB/s with it, 792 and 721 without. By then hosts packed, which lengthens a write, and all four
runs went straight. It stays because two earlier builds, one of which packed, had runs that did not.

**A busy loop gave its large receives to a kernel worker.** On a unix socket that is two wake-ups for each 208 KB, with the sender stopped meanwhile.
1 GiB on disk, with a pool's window of 4 MiB:

| Receives | Large sends | MiB/s | Host's CPU for a MiB, µs | |
|---|---|---|---|---|
| On a worker | On a worker | 426 | 2,197 | |
| On the loop | On a worker | 542 | 1,602 | kept, for unix sockets |
| On the loop, with `MSG_WAITALL` | On a worker | 534 | 1,653 | |
| On the loop | On the loop | 390 | 1,877 | |

**A pool kept 512 KiB in flight, in pieces of 256.** With 4 MiB in pieces of 1 MiB, one pair of runs on disk gave 681 MiB/s against 301, and another 530 against 494. The pools'
threads and their workers took 2.0 ms for each MiB against 2.9. But a log's write waits for all that is in flight. So the window grows only while pieces land within 3 ms, and
is the old one while the log is busy (29137b8).

## Small requests

| A write at depth 128: 23 µs of the loop, and 30 with packing | Share, before packing |
|---|---|
| Receiving it | 20% |
| Its destage: the cache 8%, the map 6%, dropping the tail 5%, the rest 4% | 23% |
| Its answers, mostly adding it to the tail's overlay | 8% |
| LZ4, on data that does not compress | 7% |
| Sending | 7% |
| The clock | 4% |

Of dropping the tail, three fifths was a search of all 195 grades of spare buffers for each one freed. With that bounded (28383c1) it is 1.6% and not 5.

A read that missed spent 27 to 31% of the loop's time on entering the cache, and half of that on a search of four slabs, 256 extents, for room that a
full cache hardly ever has for a newcomer. Searches that fail now look at 16 extents for each block that is read. Entering the cache is then 11%,
and with packing a read costs the loop 18.7 µs against 20.6: 51,600 a second against 46,000. A quarter of what is left is sending requests to the shards and waking them.

A log's thread was thought to stop at 65,000 records a second, from its cost at low load. Most of that cost is sleeping and waking. `log_bench`, in memory, with no change to the log:

| Records in flight | 1 | 16 | 128 | 1,024 |
|---|---|---|---|---|
| A second | 6,800 | 55,000 | 195,000 | 372,000 |
| µs of its thread for each | 56 | 8.7 | 3.2 | 2.1 |

So several records in one message were not built: they already share one send and one receive.

## The storm

At 360 desktops a request cost hosts 55 to 60 µs against the floor's 38, and nodes 49 to 55 against 44. The kernel has 46% of a host's time, and no function
of ours has over 2%. Of the ideas for it, the task of a cache hit is under 2%, and the hedging timers under 0.7%. Neither was built.

The p99 was 7 to 8 ms against the floor's 0.9, with half of the ten cores idle. In a trace of the scheduler, three or more cores were idle at the start of four in five of the waits of over 1 ms.
I take it that Linux stops searching for an idle core when the cores that share a cache are busy as a whole, as the other 22 were. Time slices of 0.2 ms
for all servers made it worse: 11.4 and 10.1 ms, with 7.9 between them. So no p99 from this machine says anything of a quiet one.

## Where it ended

0.7.0 against the build of 8e75aafb's changes, whose hosts pack, on one loop. One run each, of 1 GiB.

| | 0.7.0 | With packing | A bare file |
|---|---|---|---|
| On disk: one write at a time, median µs | 498 | 301 | 151 |
| On disk: sequential writes, MiB/s | 511 | 554 | 1,388, so 694 for two copies |
| On disk: sequential reads | 2,120 | 1,321 | 1,573 |
| On disk: import; export | 632; 580 | 595; 699 | |
| In memory: 4 KiB writes at depth 128 | 60,500 | 42,100 | |
| The host's µs for each | 21.6 | 30.5 | |

Two storms of 240 desktops side by side cost hosts 45.5 and 53.8 µs a request, and nodes 38.7 and 40.1. The cipher has 8% of the hosts' time. So packing costs small
requests more than all of the above gains them.

## Not built

- **A segment under one sync.** It would save about one of a straight write's three waits for the device. It changes what a start must verify.
- **Small writes packed on workers, in groups.** About a sixth of the loop's time at depth 128, but QEMU keeps only 16 requests in flight.
- **Reading and writing tmpfs on the loop.** The kernel gives each such request to a worker, which is about a third of the nodes' CPU in a storm in memory. It
  would improve the benchmark and no real cluster.
