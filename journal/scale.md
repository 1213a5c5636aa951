# Scale

## Spreading hosts over the logs

All disks of a host share one log set, so that their records share messages. A log therefore serves only
a few hosts, and each host first chose its own by rendezvous hashing. Few random draws are uneven, and the
busiest log saturates first. A model, with four equal hosts to a node and two first choices each, gave
this for the busiest log over the mean (200 draws each):

| Nodes | 3 | 6 | 12 | 24 | 100 | 1,000 |
|---|---|---|---|---|---|---|
| Busiest | 1.20 | 1.41 | 1.57 | 1.72 | 1.99 | 2.34 |

By arithmetic, 24 nodes would then carry 70% as much each as 3 do, against a target of 85%.

### Options

- A set for each disk would be even, but records would no longer share messages. Not built.
- Numbering the hosts and walking a ring needs a stored number, and moves every host when a node is
  added. Not built.
- Choosing by reported load would follow real traffic, but every move costs an epoch and a destage, and
  hosts would herd. Not built.
- Hashing with bounded loads needs the list of hosts, which managers already have. It stores nothing, and
  all managers get the same answer. This is the one kept.

### What went wrong

The first version, 6e34420, passed its unit tests and changed nothing: `bench/balance.py` still showed 1.58
at 24 nodes. I blamed hedging, since the machine was busy and each write had about 2.7 copies, and dealt
the spares too. It then showed 1.91. The real cause was that the manager had moved the heartbeat away
before it looked there for the host's name, so no host was ever dealt anything. A test now follows the deal
to the hosts. The spares are still dealt, since hedges are real load, but that part was not measured alone.

### Result

The busiest log over the mean, in bytes, on one busy machine. Node ids are random, so runs differ.

| Nodes | 3 | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| Hosts choose (1725ce6), two runs | 1.03, 1.11 | 1.31, 1.18 | 1.55, 1.43 | 1.60, 1.53 | 1.98, one run |
| Managers deal, one run | 1.13 | 1.15 | 1.16 | 1.07 | 1.19 |

## From 3 to 24 nodes

[scale-runs.md](scale-runs.md) has every run. I gave each node one host machine, expecting nodes to be the
limit, and it was the host machines. So the runs show that the whole grows evenly, and not what a node can
do. The second set was slower than the first at both 3 and 24 nodes. It had other code, other machines, a
longer round trip, more overload and all four sizes running at once, and I did not tell those apart. Since
it missed 85% by half a point, I ran a third, with the first one's options. All three are reported.

Two of its shards lost their reports, since a command timed out in etcd while 8,640 disks were moved for
reading back. That run's rate is from the shards' progress lines. Why etcd was late is not known. The
read-back now tries again.

## Pacing destage

At a third of full load, write p99 was 11 ms until destage began, and then 20 to 30. Sorting each host
machine's seconds by what it sent gave a median p99 of 11 ms at 39 MB, 15 at 67 and 27 at 107. A segment
leaves as one burst, and appends share the link with it.

`destage_pace` has the kernel space out those connections. At 20 MiB/s it cut write p99 by 17–22% and read
p99 by 21–43%, in one run at each of three sizes. I had hoped for the 11 ms. It is off by default, since
it caps a sequential write: three nodes failed to take 30 images in the 25 s that sufficed without it. A
pace that follows the backlog would need no setting. Not built.

## The site

| Attempt | Host machines | What happened |
|---|---|---|
| 0f6f4e9 | 50 of 8 cores | All three managers' threads at 100%, one so far gone that it accepted no connections. Commits were late, disks were throttled, and after three minutes healthy hosts were being failed over. Stopped |
| With dd9e79a's changes | The same | Managers at 35–55%. The tunnels saturated: 343,000 writes a second, falling to 300,000, and p99 of up to a minute. Stopped after three minutes |
| The same | Those, and 50 of 4 cores | The whole rate for ten minutes, with a p99 of 274 ms |

Profiles of the first attempt showed two costs, which 24 nodes had hidden:

- `status` asked for each node's holdings, and each answer built a picture of all 1,056 groups. That was 95%
  of the worst manager's time, and 15% and 24% of the others'. It needs only a count.
- Rebalancing changed some group every second or so, and each change sent every group to all 532
  processes: a fifth of one manager's time. Managers now remember their last 64 lists, and send the
  difference. Sending the groups newer than the asker's revision would be simpler, but wrong after a restore.

The two were mended together, so their effects were not measured apart. I had also expected 8 cores to
carry 180 desktops, since 4 had carried over 200 in short runs. But the tunnel has one busy thread however
many cores there are, and images of 1 GiB are read with fewer hits in the cache.

Left open: rebalancing made 95 moves during the storm, in a pool that was filling evenly; and I did
not profile the four machines that fell seconds behind.
