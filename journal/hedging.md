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
lacks. It was otherwise hedged after 50 ms. In the site's storm, in which some machines were saturated too, 5.6%
were hedged. No run compared the two rules on the same machines.

Those 50 ms were a trap of their own. In a storm that had filled the device, latency passed them, and each write
that took so long went to three logs. The timer bought nothing, since a write whose two nodes are both silent cannot finish
on the spare alone. So it is gone, and a late copy gets at least as long again as the first one took.

All three nodes were frozen for 0.4 s in storms of 1,100 desktops for 14 s, in turns:

| | Hedged in that second | Write p99, ms | Slowest second's p99 |
|---|---|---|---|
| After 50 ms | 18,000; 16,000; 21,000 | 590; 573; 983 | 975; 934; 1,311 |
| **Only with one copy in hand** | 1,000; 5,000; 3,000 | 492; 475; 455 | 877; 721; 713 |

The hypervisor was busy in the old rule's third run and the new rule's first. With no freeze, at 1,350 desktops, the old rule
gave 12, 11 and 13 ms, and the new one 12, 20 and 1,376. In those last two the cores waited 7 and 18 s for the
hypervisor, against 2 to 4 in the old rule's runs, and the one that fell behind hedged under 4% of its writes. At 1,200
for 20 s, the old rule (a4e999f) gave 9,437, 12, 9.0 and 11 ms, and the new one 4,653, 9.2, 2,015 and 9.9. So it removes
a feedback, and does not raise the load that the device carries. It fell behind in three runs of seven, against one
for the old rule. That is too few to tell from chance, and I keep it for the freezes.

## One budget

There were three hedges, each with its own timer, and nine loops that doubled a pause. Reads had a budget of a
tenth, but one that had waited 30 ms was hedged regardless. Past capacity every read takes that long: on real
machines hedged reads went from 2.5% at 600 desktops to 28% at 720.

`Hedging` now holds the one rule. Patience is four times a quantile of first answers, with no cap short of a second.
A quantile, because a mean is lifted for long by the few answers that a freeze holds, and the next freeze would
then be waited out. With the budget spent, patience is three times longer and never endless, since the source may be dead.
The budget earns a tenth of a hedge for each answer, halved at 10 ms of queueing.

In a storm that overfilled one machine's link, its ten hosts hedged 7,947 reads, and those of the machines that kept up
2,270 and 2,660. There is no run of the old rule on the same machines.

Cancelling a hedge's loser on the node was not built. A node's queue is mostly its socket, where the cancellation
would wait behind the request. The host drops the call, and the node still answers it.
