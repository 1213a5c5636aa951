# Light disks beside a storm that is far past capacity

The targets: a light disk's p99 of 20 ms, and recovery within 5 s of an overload's end. The first is missed. Each figure is one run with files in memory, on ten cores of a machine whose other cores were full,
so tails are noisy. All but the last section are from before hosts packed blocks, except where a row says so.

## Where the time goes

`bench/overload/run` has three new scenarios. Each puts a light writer and a reader on every host of a storm, and then kills the storm. At first a light disk wrote ten times a second, and later five.
"Recovered" is the end of the last second in which light writes' p99 was over 20 ms.

| Short of | Asked, got, MiB/s | Light writes: p50, p99, ms | Recovered, s | They wait for |
|---|---|---|---|---|
| Pools: `busy_pools`, on the full cores | 62, 32 | 2, 48 | 3 | The machine: reads took 37, and calm seconds up to 45 |
| All cores: `busy_cores`, 1,500 desktops | 308, 203 | 33, 125 | 1 | The scheduler, at every thread on the way. Reads took 122 |
| The same, with logs that fill | 308, 104 | 35, 242 | 2 | |
| Nodes' cores: `busy_nodes`, 1,020 desktops, four runs | 209, 74 to 90 | 133 to 236, **344 to 2,523** | 2 to **8** | The log's queue of records for its next batches |

## A swamped log

A log takes in whatever arrives, up to 256 MiB, and writes it in order. Hosts' windows cannot go below one record for each disk, and the express connection ends in the same queue. Credits began only once the log was two thirds *full*.

So a log now also grants a share while its thread is short of CPU: `LagBrake`. It begins at 70% of the intake, divided among the disks that write, and moves with the thread's lag and queue.

| `busy_nodes` | Got, MiB/s | p50, p99, ms | Recovered, s |
|---|---|---|---|
| The pool's thread at nice 10, and no brake | 55 | 26, 2,261 | 2 |
| A brake on the lateness of the thread's timers | 80 | 139, 520 | 6 |
| **On that and the queue, down to 60% of the intake**; packed | 79 | 24, 104 | 0 |
| Down to 40%; packed | 65 | 20, 137 | 0 |

My first guess was that one turn of the thread took seconds, since `millpond slow` said "busy thread". A trace showed timers only 20 ms late, so that brake never began. The rows are temporary patches.

It needs a second with no break, in which the thread is late *and* 2 MiB wait. A queue alone would also brake for a drive that stalls for a second, and a storm that could have caught up would fall behind.
So it does nothing for a drive that is too slow, or in the simulator, which counts no CPU.

**Where the rest goes.** Cutting writes by another fifth gained nothing. The log's thread still ran 3 to 35 ms late: it shares its core with the pool's thread and the shards, which took 27% and 17% of it, and reads pass no admission.
A write needs several turns of it. With 450 desktops, which that core just carries, the p99 was already 28 to 51 ms.

**Priorities** were tried on `busy_cores`, with 1,200 desktops. Nice −15 for the nodes' scheduling groups took the p99 from 96 to 111 ms. Shorter slices or nice −10 for single threads did no better.

## A busy pool was called slow

`overload-packed` missed the light disks' p99 by seconds on 4 seeds of 24. In all four a pool was called slow, 11 s in for one. The first rush leaves a backlog. When the others had worked theirs off, the last pool's segments took 1.4 s against 0.15,
though it wrote at full speed. Hosts gave up their segments there and sent them again, 423 in one seed, and then changed logs. That cut the speed of destage by half or more for 20 s.

A pool with such a queue is now not named while it writes at least 40% as fast as any has lately. With 80% nothing changed, since the best figure was 14 MiB/s for drives of 8. After that none of the 24 seeds missed or named a pool.

**A second rate for light disks** was built too: nine tenths of the log's usual release, divided among all disks, for any that had not lately waited. It was to carry them over a share that dips to nothing. The drill passed without it, and with it
a model's worst second rose past its limit, to 26%. It was not kept then.

`narrow-uplinks` met all its targets on 100 seeds, with 95.5% of the link against 95%.

### With packed blocks

Those seeds ran before pools stored packed blocks. The drill now has slower pools, and its first rush cuts the share to nothing for 1 to 4 s. Light disks' p99 was 77 to 3,185 ms on four seeds of four.
With the second rate, at seven tenths, it was 1.1 to 3.8 ms on six of six. That model test then fails on 1 seed of 24, as it does without the rate, but the one is the seed that it runs.

The rate is now kept, but granted only while the share is below it, and a disk's second balance is never less than its first. A log whose share never dips therefore works as before, and the model test passes unchanged.
On seeds 1 to 4 the p99 is 1.1, 1.1, 1,473 and 1.1 ms. Without the rate, in runs that also measured the drives, it was 157, 1.3, 3,679 and 1.4. So seed 3 still misses, as it does the throughput (93.5%). The cause was not found.
