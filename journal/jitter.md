# Jitter is not a queue

## The problem

In [the storm on 151 machines](where-the-time-goes.md), before any fault, a bare round trip had a p99 of 91 ms and a write of 340 ms. Some desktops fell behind for good.

What could be had follows from the probe's own 750,000 round trips of seconds 10 to 85. Neighbouring ones went from one machine to different nodes, so they share that machine's stalls:

| ms | p50 | p90 | p99 |
|---|---|---|---|
| One round trip | 6.9 | 30 | 88 |
| The later of two: a write with no hedge | 11.4 | 42 | 112 |
| The second of three: the limit for a write | 6.6 | 19 | 48 |
| The earlier of two: the limit for a fetch | 4.6 | 13 | 40 |

Only 2 million of 52 million writes were hedged, and 9 million records took the way that only a crowded host has.

## The drill

`millpond_sim drill jitter` has eight hosts and eight nodes, whose links stall for log-normal times. One in eight of each stalls three quarters of the time. Its round trips take about 7, 30 and 60 to 140 ms at those three
percentiles: the last depends on the load that the system adds. 48 desktops each write and read 130 times a second, whatever the answers. After 12 s, one node stalls 95% of the time, but goes on answering.

A trace of each host's state showed where the slowest writes wait. They are nearly all on the few hosts that have a slow first choice:

1. Most first copies take 10 ms more than the quickest, so the host calls itself *crowded*. Its budget for hedges shrinks, and it holds lateness against no log.
2. The slow log still answers, so it is waited for, up to 1 s. The spare is idle.
3. The window shrinks to a record or two, and hedges wait 250 ms. A desktop cannot write 130 times a second that way.

Each step is right for a full link. So the host must tell the two apart.

## What tells them apart

| Tried | Result |
|---|---|
| The quickest answer of the last 0.1 s is prompt, and a fifth are not | Links that are 80% full look the same. `narrow-nodes-0.8` and `-killed` took in 1.20 and 1.22 times two copies, against 1.07 and 1.13 |
| Records that were sent 3 ms apart are often answered three times as close together, and two logs have no standing queue just now | The `narrow-nodes` drills never pass it, and gave the same figures to the last digit. But a busy drive answers in bunches too: `wrap-both` served 97.9%, against 99.7% |
| **The same bunching, and one log has had no standing queue for 30 s** | `wrap-both` serves 99.7% |

How fast a backlog drains is a measure of the room on the way. `Stalls` keeps it for each connection.

## What to do about it

Commit a2d3e743 has these variants. Seeds 1 and 3, before the fair queue:

| While logs stall | Write p50 | p99 | p99 with the sick node | Intake, over two copies |
|---|---|---|---|---|
| As before | 15, 16 | 525, 992 | 1,735, 4,677 | 1.15, 1.13 |
| Not crowded; hedges need no budget, and wait four times the usual | 15, 15 | 63, 62 | 677, 175 | 1.20, 1.20 |
| **And new records go round a log that is that far behind** | 15, 15 | 62, 63 | 165, 89 | 1.21, 1.22 |
| The same, after three times the usual | 14, 14 | 53, 55 | 222, 96 | 1.28, 1.27 |
| After twice | 15, 15 | 53, 56 | 364, 338 | 1.38, 1.36 |
| Every record to all three logs that keep up | 13, 13 | 50, 55 | 487, 539 | 1.46, 1.44 |

More copies buy a fifth of the p99, and cost it again once a node is short of room. They would also fill the logs half as fast again.

These made no difference that two seeds could show: confirming reads at all three logs, and a budget for reads that follows the standing queue. Neither was kept. Nor did hedging at once when the first copy comes late, which was kept.
Hedging while both copies are late gained 5 ms, and was left out because [it has fed an overload](hedging.md#when-both-copies-are-late).

Last, a record is not hedged to a spare that is further behind than the record itself. The queue to the sick node had grown to 3 s. That took the p99 with it from 219 and 218 ms to 73 and 125, on seeds 1 and 2.

## The result

Seeds 1 to 4, with the fair queue, in ms. "Before" is the same program with the verdict of jitter switched off.

| p99 | Before | After |
|---|---|---|
| A round trip | 99, 136, 85, 94 | 64, 83, 89, 70 |
| Writes | 294, 551, 74, 126 | 56, 74, 63, 58 |
| Reads | 50, 59, 54, 64 | 47, 58, 53, 50 |
| With the sick node: writes | 321, 1,609, 2,136, 2,843 | 73, 125, 80, 111 |
| Reads | 65, 93, 132, 92 | 69, 98, 72, 88 |

The round trip gained too, since the slow node's queue is no longer fed. What remains of the p99 is a hedge's delay and one more round trip, and the hosts' own stalls, which nothing can pass.
The median write takes twice the median round trip: it needs the later of two copies, and those of the writes before it.

## Not done

- It has run only in the simulator, which counts no CPU.
- Reads are unchanged. The drill's were never as slow as the storm's, whose client has one queue for reads and writes. Their budget, and fetching ahead, still take jitter for a queue. So does the fair queue of tenants' reads.
- A host that only reads gets no verdict.
- The drill loses no rack, and its hosts have one loop.
