# Touching the heap ahead of the loop

## The problem

A storm of 900 desktops usually had a write p99 of 5 to 10 ms, and now and then one of seconds. The bad runs began
well, and fell behind from one second to the next. I had blamed the hypervisor's disk, with no proof.

## Finding it

Timers around each device call cleared the disk. In a bad run a log write's p99 was 6 ms, as in a good one, while
a tenth of the pool's reads took over 100 ms. One bad run had every file in memory.

Pool writes looked healthy too, which misled me for a while. Only two are in flight at a time, so a long wait
delays two writes and hundreds of reads. CPU by thread showed the cause: each node's pool thread went from 60% of a
core to 99%, for the same work. Destage then fell behind, the logs filled, and disks were throttled.

The bad runs were the first on a new virtual machine, or the first to last longer than those before. Both use memory
that the machine has never touched, and which the hypervisor must first find. To test that, I took up the used memory
with a file in tmpfs before a run, which made it fail twice in two tries. Touching and freeing another 24 GiB after
that gave 5.1 ms. A pool thread takes its page faults as the node's cache fills, and on used memory they are about a
tenth of its time.

## Options

Storms of 900 desktops for 12 s, in turns. Each figure is one run's write p99, in ms.

| | On unused memory | On used memory |
|---|---|---|
| The loop touches its own pages | 1,393; 2,261; 2,523 | 4.7; 4.9; 5.1; 5.2; 5.8; 6.8 |
| The heap grows by 4 MiB, and a worker touches each step | 9.6; 10.2; 10.6; 10.6; 12.5 | 4.7; 5.4; 5.6; 6.3; 7.6 |
| **The same, yielding its core every 64 KiB** | 5.5 | 5.1; 5.4 |
| That, with the heap kept 2 or 4 MiB ahead of its use | 6.1; 11.8; 12.2; 14.0 | 4.8; 5.6 |

Without the yield, the storm's client was late by 0.7 to 1.1 ms at p99 on used memory, against 0.5 with it. A thread
that wakes on the worker's core waits for it, low priority or not. Growing the heap early bought nothing, and costs memory.
The single 5.5 is probably luck: the last row yields too.

Touching a whole cache at the start was not tried. It would make every idle host take its full setting.

## The wrong experiment

The second row is commit e03de51, which I had [measured and taken out](storm-latency.md#wrong-guesses). Each of those
comparisons followed other runs on the same machine, so memory was always used, and there it gains nothing. A warm-up
hid the one case that matters: a storm comes in the morning, to caches that are empty.

## What remains

This makes the stall rarer, and does not end it. The code as kept, in three storms of 20 s on unused memory, gave 8.3,
11 and 2,064 ms. In the last, the hypervisor was also taking CPU. One storm in three on aged disks fell behind too, and two
in three that lost a node. I did not watch their threads.

The pool thread uses 60 to 70% of a core at 12,000 writes a second for each node, with a flat profile of which wake-ups
and TCP are the largest parts. It is the first thread to saturate, so a second one looked like the next step.

## A second pool thread: not built

Before building it, I gave the same storms six nodes in place of three. That about halves each pool thread's work,
which is the most that a second thread could do. One run each, of 16 s on used memory, unless two are given.

| | Nodes | Busiest pool thread | Write p99, ms | Read p99 |
|---|---|---|---|---|
| 900 desktops, a node and a host killed | 3 | 84 to 91% | 8.1; 16 | 7.5; 24 |
| | 6 | under 52% | 17 | 4.4 |
| 1,200 desktops | 3 | 70 to 80% | 8.0 | 4.7 |
| | 6 | under 50% | 1,475 | 1,245 |

Reads gain when a node is lost, and writes gain nothing. The storm that fell behind had idle pool threads, and a
device that was taking 1.1 GB/s. Six logs also make more and smaller writes than three, so the test is not exact.
It did show a fault in [hedging](hedging.md#when-both-copies-are-late).

A profile says that the split would be poor as well. Sockets and wake-ups take half of the thread, and segment writes
about a fifth, so a thread for reads would keep most of the load. Several would need a cache and a catalogue under locks.
