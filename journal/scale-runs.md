# Runs on many machines, up to ee50c2d

These are of the first design: one drive and two threads to a node, every byte written twice, and every process
reporting to every manager. [scale.md](scale.md) says what was learnt from them.

| | Target | Measured | |
|---|---|---|---|
| Throughput for each node, at 24 nodes over that at 3 | 85% | [Three sets of runs](#from-3-to-24-nodes) | Met in two of three |
| The site: 9,000 of 12,000 desktops on 400 hosts, for ten minutes | 350,000 writes a second, with their reads | 351,000 writes and 540,000 reads, on 132 nodes | Met |
| With 2,000 clones, and a host and a node lost | No wrong byte | None, in 2.8 TiB read and 1.6 TiB read back | Met |
| The site's p99 | 5 ms and two round trips: about 9 ms | [Over ten times that](#the-site) | **Missed** |

## Hardware and method

Each machine is virtual, on shared AMD EPYC servers, with 4 or 8 cores, 4 GiB a core and 24 GiB of free
disk. Their speeds vary between runs and from one to another. The network is a tunnel that runs on the
machines' own cores, and it is the main limit below. A probe of seven machines gave:

| | |
|---|---|
| Round trip, idle | p50 1.0–1.6 ms, p99 1.5–2.4 ms. The site's machines were rated at 2 ms |
| Sending to three others at once | 170–520 MB/s, for 1.2–1.7 cores. The round trip's p99 is then 7–220 ms |
| Disk | 2–5 GB/s; a synchronous write of 32 KiB takes 0.10–0.16 ms |

A machine runs one node, or hosts and their share of the client, or etcd and a manager. Every run is a
[storm](../docs/benchmarks.md) on a new cluster, with 30 images, two copies, TLS, and logs of 1 GiB.
Rates are of the last two thirds of a run, and latencies of all of it.

```sh
millpond --config keys/millpond.toml init a=10.0.0.1     # once; copy keys/ to every machine
bench/site/drive --me ADDRESS --founded keys --nodes ADDRESS... --hosts ADDRESS... \
  --data /var/tmp/pond --out results --desktops 7200 --seconds 21 -- --images 30    # on every machine
bench/site/summary FOLDER...                             # each machine's results
bench/site/plot storm.png FOLDER/shard.json...
```

## From 3 to 24 nodes

There are as many host machines as nodes, all with 4 cores, and one manager. The storm offers more than
they can carry. Each figure is one run, in writes a second for each node, with 1.5 reads for each write.

| Commit | Desktops a node, seconds | 3 nodes | 6 | 12 | 24 | 24 over 3 |
|---|---|---|---|---|---|---|
| c53d0a8 | 300, 21 | 9,710 | | | 8,640 | 89% |
| 4c885d1 | 360, 30 | 7,780 | 8,620 | 7,910 | 6,580 | 84.5% |
| As for the site | 300, 21 | 7,490 | | | 8,430 | 113% |

Three machines are a small sample, so the ratio depends much on which three they are.
The host machines give out first: 3.3 of their 4 cores are busy, and another 0.5 to 0.6 stolen by the
hypervisor. A node's two threads use about 0.6 and 0.35 of a core, and its disk has no queue. So these are
lower bounds for a node. No read was wrong, but in the second row's largest run etcd did not answer a
command in time, and two of the 24 shards did not finish reading back.

At 90 desktops a node, every size carries the whole load, 3,500 writes a second each (4c885d1, 30 s):

| Nodes; latencies in ms | Write p50 | p99 | Read p99 | With `destage_pace = "20M"`: write p99 | Read p99 |
|---|---|---|---|---|---|
| 3 | 4.2 | 43 | 33 | Not measured: the set-up ran out of time | |
| 6 | 3.9 | 23 | 22 | 18 | 12 |
| 12 | 3.8 | 25 | 18 | 20 | 13 |
| 24 | 4.5 | 26 | 17 | 22 | 14 |

## The site

One run, of commit 0f6f4e9 with the changes of dd9e79a, on 235 machines: 132 nodes with pools of 22 GiB,
100 machines with four hosts each, and three with etcd and a manager. It takes that many nodes to hold
the 2.3 TiB that the storm writes. Of the 400 hosts, 300 boot 30 desktops each, and 100 hold 3,000 idle
disks. One node's and one host's process are killed half way. The [journal](scale.md#the-site)
has two other attempts, which did not finish.

```sh
bench/site/drive ... --desktops 9000 --idle 3000 --seconds 600 --set-up 50 --pool-size 22G \
  --destage-pace 20M --kill node-60 host-20-2 --kill-at 300
```

![Rates and latencies of the site's storm](../docs/images/site.png)

| Latency, ms | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| 211 million writes | 7.2 | 274 | 17,826 | 78,297 |
| 324 million reads | 2.3 | 137 | 17,564 | 78,266 |
| 200 snapshots | 244 | 344 | | 504 |

| | |
|---|---|
| 2,000 clones, in 100 commands at once | 0.59 s |
| The lost host's 30 desktops | Waited at most 3.5 s, including a second move back to their client's machine |
| The lost node | All data had its copies again 106 s later, of which 75 s are the repair delay |
| Failed requests and commands | None |
| Write amplification | 4.49. The logs wrapped 19 times |
| The pools at the end | From 75% to 80% full |

| For each machine, on average | Cores busy | Of which Millpond | MB/s in, and as much out |
|---|---|---|---|
| Hosts, with 90 desktops | 2.8 | 1.0, and 0.35 for the client | 81 |
| Node | 2.1 | 0.63 | 62 |
| Manager and etcd | 2.3 | 0.53, and 0.7 for etcd | 4 to 5 |

The tail comes from a minority of the host machines. Their write p99 is 14 ms on the best, 45 ms on the
median, over 100 ms on 24, and over a second on four, where some requests waited up to 78 s.
Those four have 4 cores. Even the best misses the target.

The likely limit is the tunnel and the machines' cores: 50–70% of the CPU in use is not Millpond's. With
180 desktops to a machine, the tunnel's busiest thread took 64–95% of a core, TCP measured round trips of
up to 88 ms, and the site reached only 300,000 to 340,000 writes a second. That does not prove that
Millpond would meet the target on a real network, which has not been tried. It adds to the load itself:
5.6% of writes were hedged to a third node.

## Managers and etcd at ee50c2d

One run of each, on a 32-core AMD EPYC virtual machine with one manager and one etcd member. Other work kept
the load average between 35 and 75, so take the times as rough upper bounds. The disks are empty clones of
30 images of 40 GB.

```sh
bench/metadata.py --disks 12000 --hosts 400 --attach 12000
bench/metadata.py --disks 120000 --hosts 40 --attach 1200 --commit-rates 2000 4000 8000
```

| | 12,000 disks, all attached, on 400 hosts | 120,000 disks, 1,200 attached, on 40 hosts |
|---|---|---|
| `clone --count 2000` | 0.6 s | 0.4 s |
| `disk reset`, `disk rm` of 2,000 | 2.0 s, 1.5 s | 1.6 s, 1.0 s |
| `snapshot create`, attached | 0.09 s | 0.05 s |
| `status` | 0.4 s | 1.0 s |
| `disk ls` | 0.5 s | 3.3 s |
| `disk info`, `snapshot ls` | 0.4 s, 0.4 s | 2.0 s, 1.9 s |
| `disk attach` of all that are attached | 8.5 s | 1.6 s |
| A host is killed, until its 30 idle disks serve | 1.7 s | 1.7 s |
| Everything is killed, from the start until `status` shows every disk served | 10 s | 14 s |
| The manager's memory | 100 MiB | 280 MiB |
| etcd's resident memory, before the commit load | 100 MiB | 330 MiB |
| Idle CPU of the manager, and of etcd, as shares of a core | 15%, 3% | 11%, 16% |

`disk info` and `snapshot ls` look at every layer, to say what a removal would free, so they slow as the
site grows.

Commits of the size of a destage's, with 120,000 disks in the store:

| Offered a second | Reached | p50 | p99 | p99 of urgent commits |
|---|---|---|---|---|
| 2,000 | 2,000 | 5 ms | 64 ms | 25 ms |
| 4,000 | 4,000 | 11 ms | 376 ms | 213 ms |
| 8,000 | 7,715 | 278 ms | 895 ms | 175 ms |

By arithmetic, 120,000 disks that each destage once a minute make 2,000 commits a second. At that rate etcd
used about 2.5 cores, and the manager a third of one. Give etcd four cores, 4 GiB and a device of its own.
Three members on separate machines will be slower than this one, and have not been measured.
