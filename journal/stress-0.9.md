# Stress of 0.9.0

The question was whether the changes to the data path lose a write, give wrong bytes, let in a second writer or hang. Every role was a process of its own, with files in memory, on a crowded machine.
The tester had written none of the changes. Nothing was lost or misread. Two things hung.

## The random load

It is the load and checker that judged 0.8.4, with `node replace` for the old name, and one new fault: hosts get SIGTERM under load, at times with managers or nodes frozen, and then other roles may be killed.

| Seed | Cluster and faults | Seconds | Answers | Violations |
|---|---|---|---|---|
| 9001 | Six nodes in three racks. A wiped rack, rot, cuts, pauses | 75 | 178,704 | 0 |
| 9002 | Pools of 96 MiB that fill: 2,693 ENOSPC. Two wipes | 75 | 25,685 | 0 |
| 9003 | 13 power cuts, of which five dropped or tore 1,918 sectors, and two left a node late, blank or removed | 75 | 90,696 | 0 |
| 9004 | Eight stops of hosts. Built to detach an unused disk after 30 ms, so that detaches race with moves, snapshots and migrations | 90 | 102,528 | 0 |
| 9005 | Replaced logs, late mounts, rot, power cuts, each as soon as health is `ok` | 90 | 145,507 | 0 |

The first four ran with the logs' reserve, which [was then taken out](stuck-logs.md).

**One alarm.** In 9001 the checker missed two of 14 planted answers. Both put zeros in a read, and the read that was picked overlapped a trim in flight, so zeros were right.
The planting now picks a read that nothing zeroes. The checker is unchanged, and catches all 14 in that record and in 9005's.

## Aimed trials

| Trial | Result |
|---|---|
| 480 disks lose their clients. As the host begins to detach them, clients return, and commands attach, snapshot, resize and migrate | All bytes right, and no wait over 1 s. Tokens' vanished clients kept their disks |
| Then both hosts get SIGTERM, every node is killed, and one stays dead | All 480 opened and read right in 7 s |
| Three racks are filled to ENOSPC, 20,000 clones are made, and a rack is wiped | Rebuilt within 10 s. Every command worked, and all read right |
| A log rots in 20 places while its disk has no host. `check`, and then the other log is wiped | 18 records mended, and all read right |
| A replaced pool, with a stall of etcd | `ok` after 2 s, six times of six |
| A host's log has a stalled reader | No guest waited |

A wrong guess: that a VM's name still opens after its client has closed the disk. Closing ends that attachment, so the first trial was run again with tokens.

## What hung

**Healthy hosts, behind the logs' reserve.** One host was cut off from the managers with half of two logs. An idle disk on another host then waited for all 21 s that were left of the trial; under 0.8.4, 0.2 s.
The tests of cut hosts had missed it, since their logs are just under the rule's least size and their writer never pauses. The reserve is gone.

**Openings, while every pool is very slow.** An opening waits for the nodes' copy of the metadata. These are single runs, with each read, write and sync of the nodes' drives delayed. Times are in seconds, with 0.8.4's in brackets.

| Delay | `disk create` | 1,000 clones | `disk attach` |
|---|---|---|---|
| 3 s, one node of three | 0.1 (0.1) | 0.3 (0.3) | 0.1 (0.1) |
| 0.1 s, all | 0.3 (0.3) | 5.9 (1.6) | 0.3 (0.2) |
| 0.7 s, all | 6.4 (1.5) | Exit 3 (10.7) | 13.7 (0.9) |
| 2.5 s, all | Exit 3 (7.4) | Exit 3 (exit 3) | No end in 150 (0.1) |

`status` named the copy in the last row, but showed no problem in the one before. All worked at once when the drives did.
In the simulator, with quick logs, an opening takes 0.7 s with pool writes of 0.7 s, and 5 to 8 s with 2.5 s. With 5 s it took 52 s, 56 s and over 180 s.

From reading, a manager gives a node 2 s, and then counts it as failing and no longer waits for it, though the write goes on. A longer patience would slow the passing over of a dead node, so the cure is
probably to ask a node that is late whether it is still writing. Also, `Store::take_extents` zeroes up to 16 extents one after another, and then syncs three times.
The causes were others: see [syncs-in-a-row.md](syncs-in-a-row.md).

## A minute can be two

Of 200 disks whose clients left together, most were detached after 62 to 78 s. In one run the last 12 went after 137 s, and two shorter runs ended with 32 left.
From reading, the host gathers disks into its first loop as that empties, and a disk that moves begins its minute again. That only costs time, and was left.
