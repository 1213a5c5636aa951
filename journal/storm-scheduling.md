# The log's thread waits for a core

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

Commit cca41e2 gave the whole node nice −15, in `dev up` and as its unit's weight. I preferred that to the log's thread alone, which would starve the shards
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
