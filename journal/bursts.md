# Nothing feeds itself

A model ran a whole site's processes on one machine: 40 nodes, 400 hosts and 12,000 disks. What gave out was not steady work, but
bursts that made more of themselves. [rpc.md](../docs/dev/formats/rpc.md#limits-of-a-connection) and
[../docs/dev/metadata.md](../docs/dev/metadata.md#when-something-fails) say what is done now.

## Measured

Real processes with TLS, on 16 cores of a machine whose load was 35 to 150. Each figure is of one run. 0.6.0 was an optimised
build and the new one was at `-O1`, so trust the counts and not the times. The real runs have all the changes at once, with
the two that [were then taken out](#handshakes). The figures in the sections below are from the simulated world, where each test stages one cause.

| | 0.6.0 | Now |
|---|---|---|
| Power cut, etcd 4 s late; 12 nodes, 60 hosts: disks taken from running hosts, of 1,200 | 77 | 0 |
| Then all serve after, s | 9 | 11 |
| Each manager in turn is frozen for 1 s while 1,140 epochs are replaced: calls abandoned | 772 | 223 |
| Of those, applied after all | 211 | 80 |
| 448 hosts open 12,096 disks on 32 nodes, 20 s after their start: connections | 99,562 | 480 |
| That took, s | 14.6 | 3.2 |
| The first `status` at 40 nodes and 400 hosts, 20 s after their start: new connections | 26,291 | 64 |
| CPU seconds of hosts and nodes in the 8 s around it; without a `status` | 90; 13 | 16; 12 |

The final build took no disk and served all after 11 s, and its first `status` made 40 connections. When the disks were opened 4 s after the
start and not 20, it made 8,625 in that time, since hosts were still [connecting for `status`](#status). Disks do not serve sooner after a power cut, as far as
these runs show. I did not run one at 400 hosts.

## After a power cut

Nodes and hosts send heartbeats while they wait for etcd. A host's 5 s without logs ran from its first heartbeat, so it was faint the
moment that it was registered. The 30 s ran from the nodes' first heartbeats too, so an etcd that was half a minute late used them up.

The 30 s now run from when `copies` registered nodes are up, and cover a faint host that enough logs have not heard since.

- **Grace for every faint host** while the witnesses are new was rejected on paper. They are also new after a manager's restart, and a
  host that then loses most nodes must not keep its disks for 30 s.
- **Grace for silent hosts** was not given, for the same reason: it is promise 11.
- **The price.** A host that restarts within 30 s of the start of every manager, before they have heard it serve, and then reaches too few
  nodes, keeps its disks for the rest of those 30 s and not for 5.

`AfterAPowerCut.AHostKeepsItsDisksHoweverLateEtcdIs` lost its disk on all three seeds before.

## A late heartbeat

One heartbeat that took 0.5 s dropped every call in flight. It now moves only new calls. A call is given up when another manager stands
better, and its own has given no reply of any kind for a second of that call's wait. The reply to a heartbeat that has timed out counts.
A manager that says that it has lost etcd is left at once, as before, and so is one whose connection breaks.

| In `LateManager`, with four hosts | Before | Now |
|---|---|---|
| Calls abandoned in 20 freezes of 0.85 s | 40 | 0 |
| In 20 of 0.7 s, with 10 ms between them and a slow etcd | 19 | 0 |
| Longest wait when a manager loses etcd, s | 3.19 | 3.19 |

A frozen manager now costs a call up to 1 s, where it cost up to 0.75. That is why the real run still abandons 223: a freeze of a whole
second looks like a death, and a takeover, which begins 1.5 s after its host fails, cannot wait longer.

Rejected on paper: patience that doubles after each false alarm, since a manager that had stalled would then hold up a takeover past 3 s;
and a bound on a host's calls in flight, which would slow takeovers until they go in batches.

## Handshakes

A server pays for a handshake whose client has given up. With 2 s of patience and a retry within 0.2, enough clients keep its queue
longer than their patience for good. In `Handshakes.AllFinishWithinSecondsOfAnOverloadsEnd`, 1,381 of 1,400 connections were still
unmade 5 s after the overload had ended, though all of them take 3.5 s. Now none is.

`Dialler` allows one attempt at a time at an address whose last handshake did not finish, and 16 such attempts for a thread. Their
patience grows to the server's 5 s, less a random part. I did not measure these parts one by one, nor the recovery on real processes.

- **One limit on all of a host's dials** was rejected on paper. Frozen nodes would hold its places, and a read from a sound node would wait.
- **A longer wait for TCP** was too: it tries again ever more seldom, so a healed cut would be found later.
- **Jitter in the pause of 10 to 200 ms** was built and taken out. It spreads nobody who is not already spread over those 200 ms, and it
  changed the order of events at every start. Two `OwingLogs` tests then missed the state that they stage.
- **At most eight dials to shards at once** was built and taken out, since I had no test in which it gained. With it `overload-packed` missed
  its p99 on one seed of eight, at 51 ms, and without it on none of five. That drill misses on about one seed in eight anyway.
- **Left:** while more than 16 addresses stay frozen, one that was late and has recovered waits its turn among them.

Those tests depend on their seed. `ATrimFreesRoomThoughTheWritesBeforeItDoNotFit` failed on 1 seed of 160 before any change, 5 with the
changes and 9 with that jitter too. Most failures are in its staging, but on two of the nine the trim freed no room within two minutes,
which I did not explain. I guessed that the staging lost a race, and then that its writes went straight to the pool. Neither staging
it again nor leaving gaps helped.

## Connecting ahead

A host's first disk connected to every port of every node, if there were at most 32. The cost goes with hosts times nodes, so that
product must now be at most 400 as well. With 16 nodes and 40 hosts, opening a disk on each made 2,591 connections, and now under 280.
At a larger site a first read from a node pays for a handshake, as it always did with 33 nodes.

## Probes

One late answer had a host call that node 50 times a second for 10 s, and a busy host gets late answers from all. It now hurries only
to a node whose share of late answers is over four times the median other's, and all such nodes share the one pace. I first compared counts,
as the verdict `lossy` did, but a hurried node gives twenty times the answers. In `narrow-nodes-killed` that build called sound nodes lossy, and moved 57 disks where 56 may move.
Both now compare shares. After all nodes have paused
for 0.6 s, no probe is hurried.

## `status`

`ok` says that every host reached every node after the question was asked: see [ok-trails-a-cut.md](bugs/ok-trails-a-cut.md).

- **Using what hosts have lately seen**, or a sample of links, was the plan. Both let `ok` trail a cut again, and
  `IsNotOkWhileAHostIsCutFromANodeThatItDoesNotWatch` forbids that. Nor does the first save connections: a link that is ever to be seen needs one.
- **The cost was in the handshakes**, not the calls: in 0.6.0 the first `status` added 77 CPU seconds, and the second 11.

So the trial stays whole, and the handshakes are moved out of it. Each host connects to one more node every 0.4 s, while the nodes that
it watches answer promptly. The manager starts hosts in turn, 50 µs for each link and 2 s at most. With 16 nodes and 40 hosts, a `status` made 870
connections and sent 94% of its bytes in one millisecond. It now makes under 100, and sends under an eighth in any.

**The price.** Those connections are not saved. There are two for each host and node, as there were after any `status`, and they are now
made even if nobody asks. That takes 16 s with 40 nodes. A `status` before then makes the rest, as hosts take their turns. An `ok` takes 0.8 s longer at that size.
