# Two nodes and a hedge, or all three at once

A write needs two of its three logs. Sending it to all three hides a slow node with no timer, and costs
half as much again. Sending it to two makes a write wait for the hedge when one of them stalls.

Commit ebd7f06 sends every record to every member that it can reach, and takes the first two answers. It
passed 200 simulator seeds, and a small storm with every read checked.

## Measurements

Three nodes on one device, and four hosts with a disk each. fio wrote 4 KiB at random, 4,000 times a second
in all, at Poisson times, for 4 s. After one second a "slow" node was stopped for 20 ms in every 40, and a
"frozen" one for the rest of the run. Medians of three alternating runs.

| | Healthy: two | three | Slow: two | three | Frozen: two | three |
|---|---|---|---|---|---|---|
| Device bytes for each write | 10,769 | 15,450 | 13,042 | 16,707 | 25,741 | 25,792 |
| Nodes' CPU for each, µs | 96 | 131 | 101 | 113 | 113 | 110 |
| Hosts' CPU for each, µs | 82 | 91 | 86 | 91 | 108 | 98 |
| p50, ms | 2.5 | 1.8 | 2.4 | 2.1 | 1.6 | 2.6 |
| p99, ms | 13 | 10 | 13 | 16 | 17 | 25 |
| Longest write of all three runs, ms | 87 | 59 | 35 | 33 | 55 | 92 |

The machine was overloaded by other work (load about 65 on 32 cores). Healthy p99 ranged from 11 to 17 ms
with two and from 9 to 32 with three, so no difference in latency here is significant. At so low a rate
batches are small and CPU for each write is high. The bytes with a fault include destage, which a
change of epoch starts.

## The choice: two and a hedge

While all is well, the third copy costs 43% more log bytes and 36% more CPU on the nodes, which are what
a storm runs out of. With a slow or frozen node it bought nothing that could be seen: a late node stops
being a first choice, so few writes ever wait for the hedge.

These nodes shared a device, so their stalls came together. With a device each and bandwidth to spare,
the quickest two of three should have a shorter tail than a fixed two. That was not measured.

## When both copies are late

On real machines whose hosts were short of CPU, a third of all writes were hedged (1.45 of 4.4 million,
against 1.4% at a low load). The delay was the host's own, so each hedge made it worse. A spare can
stand in for one copy only. Since 0cb2854 a write is hedged early only when one copy is all that it
lacks, and otherwise after 50 ms. In the site's storm, in which some machines were saturated too, 5.6%
were hedged. No run compared the two rules on the same machines.
