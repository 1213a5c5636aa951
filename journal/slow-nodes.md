# One slow node must cost less than a dead one

[../docs/dev/overload.md](../docs/dev/overload.md) says what is done, and has the present figures.

## The problem

With four nodes and one pool capped at 1 MiB/s, the whole cluster wrote 1 to 3 MiB/s. Without that node it
wrote 41. Placement drew groups by room, and by a host's own queue counted in 4 MiB segments, which says nothing
when batches are 100 KiB. So every host's 32 batches soon all waited for the slow pool, no log was released,
and the credits followed.

I first wrote the drills (`millpond_sim drill`), since virtual time repeats exactly. Each runs the same seed
with the node dead and with it slow. The first figures, with pools of 2 MiB/s and 4 KiB writes, seed 1:

| The node's | Writes a second (dead: 696) | Read p99, ms (dead: 0.44) |
|---|---|---|
| pool is 10 times slower | 94 | 2.1 |
| pool is 100 times slower | 631 | 3.3 |
| link is 10 times slower | 943 | 2.0 |
| link loses 2% | 911 | 3.3 |

A pool that is merely 10 times slower was the worst case. The 100-fold one was avoided, I believe because
its pings failed. Reads from a node that answers in 2 ms were never hedged, so it was never avoided.

## What was built, in order

Later rows have pools of 8 MiB/s and 32 KiB writes, because the settler took the first load for an idle log.

| Change | Pool 10 times slower | 100 times | Dead |
|---|---|---|---|
| Placement weighs how long each node has been taking, and passes over nodes that managers call slow; a log whose share is far the lowest is set aside | 344 | 249 | 361 |
| No setting aside. A write to a node that has since been found slow is given up; an ailing log becomes the spare, and its grant is ignored | 363 | 360 | 368 |

Reads and first-choice logs use one rule, `Standing`: a peer is avoided once most of its answers take 2.5
times a rival's and 0.3 ms more. That took every read p99 above to the dead node's 0.44 ms.

## What failed

- **Setting a log aside by its share.** If one log's grant was under an eighth of the others' for a second, hosts
  stopped writing to it and ignored the grant. But "no grant" counts as infinite, so it fired whenever one log was merely
  the busiest. Held disks then all ran free: seconds of 2,072 writes among seconds of 200, and 11,842 among 1,100 in
  the crowd. It was a temporary patch.
- **Acting on an ailment at once.** On real machines near capacity, nodes were called lossy for a second or two
  at a time. Every host changed its logs each time, 28 to 36 changes for each ten hosts in one storm, and each change costs
  a destage by value. A log is now left after 4 s, and for at least 30. The next storm had no changes.
- **Judging by a share of answers alone.** A stall of 30 ms is 36 slow answers in a row. One host of that storm gave up a
  first choice 29 times. The share must now stay high for a second: 1 to 13 times for ten hosts together.
- **Giving up on any copy that is much later than its partner** was not built. With one group left it would never end.
  A write is given up only if its node was sound when it began.

## Repair beside destage

Killing one of four nodes at 80% of what three can carry gave a worst second's write p99 of 9.2 s. A trace of the
governors showed releases at half the pools' speed: repair had the other half, since the pool's device
took segments in order of arrival. Destage now goes first, and leaves upkeep a tenth. No second then passed 1.3 ms.
The cost is a slower rebuild while guests use the whole pool.

A frozen node still triples one second's read p99 in the drill, from 0.43 to 3.3 ms, since each host's first few
reads wait the least hedge delay of 3 ms. Twice 0.43 would need hedges after 0.4 ms. The drill allows the 3 ms.

## On real processes

With pools capped at 12 MiB/s and one of four at 1 MiB/s, 60 hogs wrote 16.4 MiB/s, against 17.8 with that node dead (one run each).
The seconds swung from −28% to +39%, against −12% to +7%. `status` did not name the node once the run had ended. I believe that
hosts give it so little that it looks sound again, and then try it anew.

Asking `status` every second, with three nodes, bore that out. A named node gets no segments, its figures lapse after 30 s, and five
new ones were needed: it went unnamed for 7 polls in about 35. Now one figure confirms an earlier verdict, which made that 4
(one run each). The gap that remains is the trial by which a mended drive clears its name.

## Trying a slow pool again

The drill `slow-pool-of-three` has three nodes, hogs, and one pool ten times slower. Each trial sent that pool about 25 segments, which were
given up once it was named again. The log also showed managers moving groups *onto* it, since it was the emptiest.

| Each row adds to the one before | The worst second, of what two pools take | Of the time, named |
|---|---|---|
| Before | 56% | about 94% |
| One segment at a time from each host, for a minute; no group is moved to a node that ails | 65% | Its name came and went every few seconds |
| A named drive must be three times as quick to be cleared | 66%, 76% | 95%, 79% |
| No rebalancing for 2 minutes after any ailment, instead | 87%, 88%, 88% | 49%, 53%, 47% |
| The lower bar lasts a minute, at four times | 85%, 88%, 88% | 71%, 69%, 70% |
| That bar at six times, and for segments only | 83%, 83%, 85% | 61%, 52%, 54% |
| **The bar at twice; trial writes cannot clear a name; a trial of 10 s** | 81%, 85% | 95%, 93% |

Pausing all rebalancing would never end in a large cluster, where some node always ails. So only that node is now left out for the 2 minutes.

I tuned the bar three times before I printed the figures. The pool's writes took 333 ms against 42, and fell to 8 as soon as it was spared: the
drive's own trial write of 4 KiB is quick on a drive that lacks only speed. And the moves had been what kept it named.

Two versions were wrong in `crowd`. Reporting the higher of the real writes and the trials named a sound node for a second when a load began, since one node had
five periods before the others. A trial of a minute then cost a quarter of the cluster's writes for that minute. So real writes can now keep a figure up, but not raise it.
The cost is that a mended drive which gets no writes keeps its name for up to 30 s.

## Naming a narrow link

Hosts spare a narrow link within a second, and its echoes are then as quick as any. Reporting the sparing itself would name a busy thread or a drive as a link, and would
lapse once hosts had left the log. Long echoes all the time would cost 150 MB/s among 1,000 hosts, by arithmetic. Neither was built.

A host that has begun to avoid a log four times sends it 256 KiB and gets them back, about once a second, and subtracts a short call's time. The link is narrow
if four of these running take 3 ms, and four times what another node takes. The calls go on every 4.5 s until one is quick. A quarter of the watchers suffice, since only those that
write to the log have cause to look. With a link of 12 MiB/s in a storm of 150 desktops, `status` named the node after 8 s; before, it never did.
