# The log's thread waits for a core

Draft A was a commit that was squashed into 3f3b421. Only that can be checked out.

## The problem

After [storm-device.md](storm-device.md), 1,800 desktops had a write p99 of 7 to 12 ms in a quiet second, and the floor 2.4. `millpond slow` still gave
half of a slow write to `drive write`. But with the logs in memory the p99 was no better: 10 to 35 ms, on a machine that lost 6 cores to its hypervisor.

## Following each write

A trial build noted the time at seven points of every write's way, in host and node, beside a block trace. These are means in ms, over the slower of
a write's two nodes, in the last five seconds of one storm of 1,800.

| | To the log's thread | Waiting for a batch | Laying it out | Its write | Earlier batches | Back to the host |
|---|---|---|---|---|---|---|
| All writes | 1.0 | 0.4 | 0.1 | 1.6 | 0.1 | 0.7 |
| Those near the p99, of 16 | 5.8 | 1.6 | 0.9 | 5.0 | 0.4 | 2.4 |

The disk itself took 0.19 ms for a write and 0.08 for a flush, with p99s of 1.5 and 1.0. So it was not the disk. Every column that the log's thread must end
had grown together, and `drive write` includes the wait for that thread to notice. The scheduler's own counts said why: the thread ran for 70% of
the time and was *runnable but waiting* for another 20%, with 7 cores idle. It sends 20 answers in one call, each wakes a host, and a host
that has slept takes the core from a thread that has been running.

More threads did not help. With two logs to a node p99 was 13 to 35, against 11 to 25 with one, and `no CPU` was then the largest queue.

## A way to measure it

I had tried priorities before and found nothing, because whole runs differ tenfold. Now each setting was put on the running processes for 150 ms at a time, in
a shuffled order. A slice's p99, of the time within the host, is divided by the median of its ten neighbours. The table gives the geometric mean of that,
as a share of the unchanged slices'. Each has 15 to 29 slices, and a standard error of about a tenth. The machine was otherwise idle.

| Setting | Three storms | Five more | p50, ms |
|---|---|---|---|
| Unchanged | 1 (4.8 ms) | 1 (4.5 ms) | 1.18 |
| Hosts never take a core by waking (`SCHED_BATCH`) | 0.86 | | 1.10 |
| Log: slices of 0.1 ms | 0.92 | | 1.17 |
| Log: nice −10 | 0.85 | | 1.11 |
| Log: nice −15 and short slices | 0.61 | 0.81 | 1.02 |
| Log: nice −20 | | 0.73 | 0.97 |
| Log and shards: nice −15 | 0.70 | | 1.00 |
| Log: pinned | | 0.80 | 1.00 |
| Log: pinned, and nice −20 | 0.63 | 0.67 | 0.87 |
| Log: a core that nothing else may use | 0.66 | | 0.82 |
| That, and likewise the core of the disk's interrupt | 0.60 | | 0.80 |
| Log: real time (`SCHED_FIFO`) | **3.1** | | 1.43 |

Real time is the worst by far. The kernel finishes a durable write to a file in a worker that is bound to one core, and I take it that the log starves that
worker whenever it lands there.

## The choice that was wrong

Draft A gave the whole node nice −15, in `dev up` and as its unit's weight. I preferred that to the log's thread alone, which would starve the shards
on a node's own machine. Three more storms of slices agreed: 0.77 of the unchanged p99.

Then whole storms looked worse than before, and reads most of all. My measure began when a host had *read* a write, and ended when it had the answers. It could not
see a request that waits for its host to get a core, nor an answer that waits for the client to. So I measured again at the client, changing the setting each second,
in eight storms of 1,800. The hypervisor took 0.2 to 4.5 cores. These are medians of 16 seconds' p99, in ms.

| Setting | Writes | Reads |
|---|---|---|
| Unchanged | 21 | 6.9 |
| Log: nice −15 | 19 | 12 |
| Log: pinned, and nice −15 | 20 | 13 |
| The whole node: nice −15 | **57** | **47** |

Priority only moves the wait, from the log's thread to whichever host is queued behind it, and that host's reads then wait too. The commit was reverted. Cores that
nothing else may use did better at the client in both storms where they took turns with no setting (13 to 20 against 17 to 28, and 22 to 51 against 71 to 83). A product cannot
keep other programs off a core, and a node on a machine of its own has that already.

## What is left

At 1,800 desktops everything together takes 21 to 25 of the 32 cores, where the floor takes 17. Linux then wakes threads onto busy cores while others are idle: hosts wait 5 to 12
cores' worth of time in queues. So the p99 on one machine follows the CPU that a request costs, above all in hosts, and the cores that the hypervisor takes.

The first 0.2 s of a storm has a p99 of its own, because every read misses: hosts use 16% more CPU then, and shards 35%. In a storm of 10 s that alone can set the p99.

| Also tried | Result |
|---|---|
| Giving the kernel 16 receive buffers, last used first, in place of 128 in rotation | Hosts with it, beside hosts without in the same storm: 0.0 and −1.3% CPU, each ±1. Not kept |
| 0.2 or 1 ms before batches overlap; at least 0.4 or 0.7 ms between batches; etcd and the manager at nice 10 | No gain in slices, on a machine that was losing cores |

## With encryption: where the rest goes

At 98f57dcc, 1,200 desktops in memory had a write p99 of 20, 129 and 15 ms, where 0.6.0 had 10, 5.8 and 4.9 and the floor about 1.1. The runs of 129 and 10 lost cores to the hypervisor.
Hosts used 77 to 86 µs a request against 67 to 72. The cipher has 9% of their profile, and destage's workers 6% where they had 2.5%, since they now decrypt what they offer to the cache.

I had four guesses.

| Guess | Trial | Result |
|---|---|---|
| Long steps hold up a host's loop | Every turn of over 0.5 ms of CPU was noted beside a profile, with 360 desktops | They are 2.4% of the samples, and the longest took 2.4 ms. Dropping a destaged tail is the largest part |
| etcd's collector takes all cores in bursts | | It was already held to four |
| Unpacking destaged blocks for the cache; further loops and packing on workers | Each was switched off | No gain: see below |
| The floor is scheduled otherwise | See below | Half of the gap in reads, and a third in writes |

The clue to the last was that the floor at 1,800 uses as many cores as Millpond at 1,200, about 18, with a tenth of the p99. And the storm's own client ran late, by 5 ms at the p99. This kernel shares cores
out by session. The floor's processes are all in one, and `dev up` gives each its own, with nine times the weight for nodes.

Three rounds on a machine that ran nothing else, 1,200 desktops for 5 s, in memory. The switches were in a trial build, which was not kept.

| p99, ms | Writes | Reads | The client's lateness |
|---|---|---|---|
| 0.6.0 | 7.0, 9.3, 5.4 | 5.8, 7.5, 4.3 | 1.9, 3.4, 1.6 |
| 98f57dcc | 6.3, 16, 7.2 | 5.1, 14, 6.1 | 1.9, 5.7, 2.4 |
| Destaged blocks are not cached | 8.8, 11, 6.5 | 7.6, 9.9, 5.7 | 3.0, 4.1, 2.2 |
| One loop, which packs everything | 9.9, 9.1, 6.8 | 8.0, 7.9, 5.7 | 3.2, 3.3, 2.2 |
| Nodes have no more weight | 9.1, 13, 10 | 4.4, 7.2, 5.2 | 1.5, 2.7, 2.0 |
| All in one session, with the client | **4.7, 4.8, 5.0** | **3.0, 2.8, 3.1** | 0.65, 0.65, 0.74 |

I left `dev up` as it is. One session would improve the benchmark and no real site, where each role is a unit of its own, and it would spoil the comparison with earlier releases, which was not repeated so.
The synthetic storm's data does not compress, so it pays for packing and gains nothing. On one machine a sixth more CPU in hosts is then a longer queue for cores. That loss stands.
