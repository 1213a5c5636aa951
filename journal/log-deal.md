# The deal of logs

Up to 0.6.0 the deal was a function of the records, so any new group or host dealt every host afresh. It counted hosts and not bytes.
A host left a log after a second of silence, and went back at its first answer. Each change cost all of a host's disks two commits and a destage.
A model found this with 40 nodes and 400 hosts as processes on one machine. [scale.md](../docs/scale.md#the-deal-of-logs) has the design that replaced it.

## What it gains

40 nodes in four racks, 400 hosts, 2,000 disks and three managers, as real processes on a machine that was busy with other work. So only counts
are given, each of one run. The events follow each other in one cluster. No read was wrong, and no request failed.

| Event | 0.6.0 | Now |
|---|---|---|
| A node dies, and its 16 groups are rebuilt: epochs replaced, and those that had to be | 1,690 and 155 | 150 and 150 |
| A host joins: other hosts that move | 70 | 0 |
| The rebuilt node returns: epochs | 610 | 0 |
| A node freezes eight times for 2 s: epochs | 2,480, and no warning | 155, and `status` names it |

A second run gave 150, 0, 0 and 160, and the hosts' metric gave `down` for each of those epochs. One timed run of `tests/promises` had waits of at most
55 ms when a node failed, and 1.8 s when a host did.

For uneven hosts there were 800 disks. A third of the hosts were idle, and 12 were ten times as busy as the rest. The figure is the bytes into
the busiest node's link over the mean, in 10 s.

| | Busiest over the mean |
|---|---|
| Before any peak is known, which is all that 0.6.0 does | 2.28 |
| After 14 moves, which took about two minutes | 1.23 |
| 2 to 12 s after the busiest node is killed | 1.24 |
| After one more move | 1.19 |

The target is 1.2. The deal stops at 1.2 by its weights, and what is measured lies a little to either side of that.
In `LogDeal.UnevenHostsAreEvenedOutBeforeAndAfterADeath`, with exact weights, ten draws begin at 1.67 to 2.18 and need 10 to 23 moves.
A death then leaves 1.20 to 1.28, and one or two moves bring it under 1.2 again. When a rack of ten returns, 80 hosts move, which takes 13 minutes.

## What each part gains by itself

| Part | Without it |
|---|---|
| The stored deal | The first three rows above. No member is silent in the rebuild, the join or the return, so the hosts' rules play no part there |
| Weights | 2.28 against 1.23, in one cluster |
| Hosts wait for the deal, and keep their own choices | In the simulated world, with the stored deal: a death costs a disk 2 epochs and not 1, a silence of 1.15 s costs 2 and not 0, eight freezes cost 2 and not 1, and a cut between one host and one node costs 4 and not 1 |
| Skipping the destage | A disk whose spare dies destages its tail. That is one in three of a dead node's hosts. The bytes were not measured |
| A group for each pair in use | Not measured. Such a host would send its blocks again at each destage |

## Choices

**One record, not a field of each host's.** Hosts rewrite their own records when they start, and a rack's death would be 300 commits. One record
changes by one compare-and-swap. 0.6.0 does not read its key, so it needs no level. A host that has followed a stored deal ignores what a manager of 0.6.0 makes up.

**Who chooses the substitute.** If the host chooses after a second and the manager after 1.5 s, every death costs two changes. So the host waits, as long as
`copies` members answer. The price is that a lost copy is made again about a second later.
It does not wait for ever, as the plan had it: a host that alone misses a member would have no spare. It waits 10 s, or 3 s if the managers call the node down and
deal nothing, as those of 0.6.0 do. Managers then adopt its choice, whatever that does to the load, since to overrule it would cost the epochs again.

**Outages.** Keeping every choice would leave all hosts on the first few nodes that start after a power cut, to be moved off at six a minute.
So for 30 s after an outage hosts behave as they used to, and the deal stands still. For a longer start, a log that is half over the mean gets more moves.

**Three nodes.** A node that flaps there is taken back each time. Keeping it out would leave guests with no spare, against promise 10.

**Repair makes a group for a pair, and does not refuse to move its last one.** At this size most groups are some host's pair, so a new node would get no data.
Rebalancing only prefers the other groups.

**Slow nodes are still left by the host**, on the managers' diagnosis, since only it knows whether its own link is the full one. It no longer goes back.

**Not built:** weighing a log by its speed, splitting a host over several log sets, and swapping a first choice with the spare without an epoch.

## What failed

| Tried | Result |
|---|---|
| Going on to 1.15 once moves have begun | Measured 1.20 against 1.23, for 25 moves against 14, from 1.78 and 2.28. With exact weights: 19 to 39 moves against 10 to 23, and 110 against 80 for a rack. A death then left 1.26 to 1.33, and 1.33 measured, probably because no log has room for a busy host. Dropped |
| Always preferring a pair that is a group, as 0.6.0 did | With four hosts to a log, one log got five. That is a quarter over the mean, so a host moved in the first seconds of `narrow-nodes-3`. Evenness now comes first above 1.15 |
| Skipping the destage and telling nobody | Health stayed `degraded` until the next destage, because an epoch named a dead node. The simulator found it on one seed of 400. The commit that ends the epoch now marks such members `needless` |
| Replacing a node whenever the view calls it down | A new boot shows as down until its first heartbeat, for 70 ms in one run. So a quick restart cost two epochs and the node its hosts, on one seed of three. It showed because a broken rule was caught on only one seed |
| The first test of "acknowledged, not merely sent" | It passed with the rule broken. Its last write went round the slow log, and so forced the destage anyway |

A wrong guess: `overload-packed` missed its light disks' p99 by seconds on two seeds, and one of those deals had split four nodes into two fixed pairs.
Forcing such pairs gave 1.6 to 1.7 ms on four seeds. Without any of this work the drill misses in the same way on 5 seeds of 22, when pools give up slow writes as the overload begins.
Likewise `MovedBlocksInASmallPool` fails on 4 seeds of 130 without it. Both remain to be explained.
