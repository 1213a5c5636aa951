# Runs on many machines

Drafts A and B, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

## Ten minutes, and the loss of a rack

The questions, written before the runs. One machine of 32 cores holds the site's 12,000 disks only at one request each in 7 s, and a real storm's rate
only for 1,200 desktops. So it cannot say:

1. Whether 9,000 desktops keep a p99 near the network's for ten minutes, with logs that wrap and the cleaner running.
2. Whether the stored deal and batched takeovers end the churn that followed a loss, now on links that have a limit, and with a quarter of the nodes gone.
3. Where the 41% of slow writes' time in `drive write` went. A probe now makes durable writes beside each log, and the kernel's count of each thread's wait for a core is kept.

A quarter of the site goes first: 12 storage machines, 25 for hosts and 3 for managers. The whole is run only once that holds.

The first run of the whole left one more question, written before the second: do the managers now carry 900 desktops that come back at once, and then 9,000 that move?
With 120 hosts on one machine they never failed to. That run was stopped in its second minute, once it had shown the cause, and a third asks the same.

| Run | Commit | What happened |
|---|---|---|
| A quarter | 648e3e18 | It kept its rate, but for two of 25 host machines. The probe's p99 was 49 ms, and writes' 143. One of the two lost over 3 of 6 cores to the hypervisor, and had not read back when the machines were given up. The other 24 found no wrong byte. It showed [loops dividing for nothing](host-loops.md#light-disks-stay-together) |
| The whole | 55a983ed | It kept its rate for ten minutes. The lost hosts' disks were taken within 4 s, but their desktops waited 10 to 40 s. Then, as 9,000 disks moved to be read back, the managers stopped answering for good. No shard gave a report |
| The whole | e433f9a0 | The managers gave out in the storm's first second. Destage stopped, the logs filled, and after a minute requests waited 35 s. Stopped |
| The whole | a6906d5c | It ran to its end. [The manual](#the-ten-minute-run-as-the-manual-gave-it) has the figures |

Of 104 to 108 host machines, those that did worst in a test of 15 s were left out each time. In the first whole run a profiler that had hung kept one core of one host machine busy.

### Why the managers gave out

**A guest's read asked etcd.** A read that guesses its sequel needs the image's chain. Until that was loaded, every guess loaded it anew, and gave up after 2 s. So once a manager's queue was 2 s long,
no load ever finished, and each of half a million reads a second could add to the queue. On one machine the first load takes a millisecond, and nothing shows.
The counter was there to be seen: `cache.guess_failed` was 283,000 in the first whole run, and 4.9 million after 90 s of the second. It happened whenever many hosts met images that were new to them.

Now one load serves all, and has no time limit (f7bca1e4). In the test, 255 loads become 1. Hosts also share a bound on calls under way (834984da), so that the next such mistake makes a queue and not a collapse.
In the last run a manager used a quarter of a core just after the loss.

**Two wrong guesses came first,** both from reading the code against the first run's logs, with no profile. They cost the second run.

| Guess | Changed | What it gained |
|---|---|---|
| 900 desktops each asked for `status`, whose list of images was made for each asker in one turn | All of a report is shared, and sent in turns (e433f9a0) | Not measured by itself |
| Hosts that are given desktops fetch tens of megabytes of boot sets | 12 MiB/s for each manager (b7967d31) | Likewise |

The lesson is to sort the counters first. A storm that cannot read back now also keeps its report (6409a398).

### What the last run still showed

- **Lost desktops waited up to 21 s, though their disks were taken in 4.4.** A shard cannot follow its disk to another machine, so it asks where the disk is and attaches it again nearby.
  The managers were idle meanwhile. While urgent requests keep coming, others go to etcd in one batch of 128 each 250 ms, and each question is several reads in a row. By arithmetic that is seconds for each.
  Reads now yield only for the first second (3abd0a76). **That has not been run at this size.**
- **A quarter of hosts' CPU went to searching a full cache,** on both machines that were profiled. Failed searches were rationed only for ordinary blocks, and not for boot blocks, which try 256 slabs.
  Now both are (c605cab9): under 20 searches in the test, against 2,000. That has not been run at this size either.
- **Epochs.** 12,553 were replaced in all, where about 8,100 disks named a lost node. The earlier run replaced 19,700 for 1,100.
- **The deal.** The busiest of the 36 surviving nodes received 1.10 times the mean. The busiest sent 1.67 times the mean, which is reads.
- **Hosts read the whole list of images again** whenever groups are made, since that changes the cluster's record: 17,400 times. Not mended.

### Where `drive write` goes

It had 42% of slow writes' time again, with the kernel counting 0.11 ms for a write. That count is only the first of four steps. These drives have a volatile cache and no FUA, so a kernel worker is woken
after the write, sends a flush, and then the log's thread is woken. The kernel's trace of 8 s on each of the quarter's 12 storage machines gave these means, from the best machine to the worst:

| ms | The write | Waiting for the worker | The flush | Waking the log |
|---|---|---|---|---|
| All of the log's writes | 0.09 to 0.42 | 0.04 to 0.17 | 0.13 to 0.60 | 0.04 to 0.30 |
| The slowest hundredth | 0.16 to 2.7 | 0.69 to 2.1 | 0.65 to 5.3 | 0.12 to 4.2 |

So in a slow write the part that the kernel counts is 5 to 23%. The steps that wait for a core grow most, and a program with no Millpond code has the same tail: a p99 of 4.2 ms for a median of 0.4.
A drive with power-loss protection needs no flush. No change was made.

## With three managers, and links that no longer feed themselves

This run is of draft A. There were 3 machines of 4 cores for managers, 32
of 6 for nodes and 64 of 8 for hosts. The site now keeps its whole rate on 32 nodes, where its backlog used to grow to the end.

| Second | Probe: p50, p99, ms | Writes: p50, p99 | Reads: p99 |
|---|---|---|---|
| 1 | 8.6, 57 | 13, 211 | 79 |
| 5 | 8.0, 31 | 10, 84 | 28 |
| 13 | 6.0, 26 | 8.1, 34 | 19 |
| 21 | 7.9, 29 | 10, 51 | 28 |
| 25, after the kills | 9.2, 82 | 16, 307 | 172 |
| 37 | 11, 120 | 20, 1,147 | 975 |
| 41 | 11, 105 | 22, 664 | 389 |

- **The limit is the busiest links.** Before the kills a node took 134 MB/s on average, 1.1 times two copies, but from 68 to 196. The
  deal counts all 448 hosts, and 128 of them were idle. After the kills the mean was 169 and the most 243, where the tunnel had given
  out at about 205 before. The probe, which runs no Millpond code, tripled with it. A deal that weighs hosts by their traffic is the next step.
- **A lost node costs more than its share.** 19,700 epochs were replaced, where about 1,100 disks named that node, so hosts went on changing logs.
  `pool.references_lacking` was 118 among 59,700 scattered segments.
- **Managers are still busy**: up to 0.9 of a thread in the first seconds, and one at 0.7 throughout. No live host was taken for dead. A profile of
  the least busy one was flat, with a quarter in `malloc` and `free`. Hosts counted 160,000 `cluster.manager_abandoned`, which was not explained.
- 41% of slow writes' time went to `drive write`, though the kernel counted 0.11 ms for a write. That is still not explained.

A first run, of draft B, was meant to last 60 s with pools of 11 GiB. It kept the whole rate for 47 s, and then writes got ENOSPC. Once
all was destaged the pools were only 57% full, none above 6.9 GiB. The rest was [kept for the logs' records](log-debt.md).
That is where the manual's "twice the room" comes from. In that run all three managers were at 0.81 to 0.86, and one host machine lost 3.1 cores to the hypervisor.

The recorded boots ran on 12 nodes, with two desktops to a host. The twelve sent 171, 176, 214, 223, 255, 261, 265, 293, 312, 329, 421 and 471 MB/s. One image of
about 350 MiB is some 90 segments, each in a group drawn at random, which would explain the spread. The whole site's 9,000 recorded boots were not run.

## After the redesign

The machines are [as before](#hardware-and-method).

These are of commit 5081ccc, with [`bench/site/drive`](../docs/scale.md#running-a-storm-on-many-machines): the synthetic storm, 30 images,
two copies, TLS, one drive to a node, and one manager. The machines are virtual, with 8 cores, and their speeds differ by up to
a factor of two. Their network is a tunnel that runs on their own cores. The *probe* is a bare TCP round trip through it, during the storm.

Each column is one run. 2,000 clones are made during it, and a host and a node are killed 30 s in, or 45 s in the last.
No run had a wrong byte. The machines' disks could not hold ten minutes.

| Desktops booting | 4,500 | 6,000 | 9,000 | 9,000 |
|---|---|---|---|---|
| Storage and host machines | 32, 50 | 32, 50 | 32, 50 | 64, 75 |
| Seconds | 45 | 45 | 60 | 90 |
| Writes a second, with 1.5 reads for each | 176,000 | 234,000 | 327,000 of 351,000 | 347,000 of 351,000 |
| Requests never sent, having queued too long | 0 | 0 | 35,000 | 434,000 |
| Probe: p50, p99, p99.9, ms | 3.9, 20, 50 | 4.8, 29, 65 | 19, 293, 670 | 5.3, 38, 81 |
| Writes: the same | 5.8, 29, 109 | 6.7, 47, 141 | 71, 12,700, 22,800 | 7.4, 4,460, 71,300 |
| Reads: the same | 2.1, 20, 60 | 2.7, 30, 89 | 25, 12,600, 22,500 | 4.3, 4,160, 71,300 |
| Longest wait of the lost host's desktops, s | 5.7 | 4.6 | 40 | 117 |
| Longest of those that kept their connections, s | 0.40 | 0.40 | 34 | 70 |
| 2,000 clones, s | 0.20 | 0.24 | 0.20 | 1.4 |
| Cores busy in the manager | 0.71 | 0.75 | 0.86 | 0.99 |
| Limit | | | The nodes' links | The manager, and two slow host machines |

The target is a p99 within 5 ms of the probe's, a p99.9 within 100 ms of it, and no wait of a second but on the lost host.
The first two runs miss it only in the writes' p99. The last two miss all of it:

- **On 32 nodes** the tunnel was full, while a node used 1.3 cores. Hosts then hedge, change logs and send data
  again, so nodes received 1.7 times the two copies, and the backlog grew to the end.
- **On 64 nodes** the one manager fell behind. It took 36 s to move the lost host's disks, and took live hosts for dead.
  180 commands failed. Three managers share the hosts, but have not been tried under this storm.

Storms of 24 s without faults, with at most 120 desktops to a host machine. Each cell gives the writes' p99 and then
the probe's, in ms, for each run.

| Desktops a node | 3 nodes | 12 nodes | Cores busy in a node |
|---|---|---|---|
| 150 | 13 and 8.6; 20 and 15 | 14 and 10 | 0.7 to 0.8 |
| 250 | 27 and 19; 21 and 15 | 39 and 27 | 1.0 to 1.1 |
| 350 | 39 and 35; 102 and 75 | Falls behind: 2,080 and 191 | 1.3 to 1.5 |
| 450 | 166 and 103 | Falls behind: 13,600 and 459 | 1.3 to 1.7 |


### Before and after

Four nodes of 4 cores and four host machines of 8, with 600 synthetic desktops for 45 s. One run each.

| Commit | Writes: p50, p99, ms | Reads | Written to each node's drive |
|---|---|---|---|
| 86c1b63, before the redesign | 7.9, 299 | 0.6, 209 | 126 MB/s |
| b08fe16 | 6.7, 45 | 3.3, 26 | 84 MB/s |

### What limits a node

Means for a node's machine, over the last two thirds of each run. "Two copies" is 0.43 MB/s for each desktop.

| Nodes | Desktops a node | Writes a second, a node | Cores: the machine, the node | Of which the log's thread | MB/s in | Over two copies |
|---|---|---|---|---|---|---|
| 3 | 150 | 5,870 | 2.3, 0.81 | 0.41 | 72 | 1.1 |
| 3 | 250 | 9,740 | 3.1, 1.08 | 0.51 | 137 | 1.3 |
| 3 | 350 | 13,630 | 3.4, 1.34 | 0.51 | 240 | 1.6 |
| 3 | 450 | 17,560 | 4.1, 1.68 | 0.62 | 299 | 1.5 |
| 12 | 150 | 5,870 | 2.4, 0.70 | 0.41 | 71 | 1.1 |
| 12 | 250 | 9,730 | 3.2, 1.07 | 0.46 | 149 | 1.4 |
| 12 | 350 | 13,190 | 3.4, 1.33 | 0.50 | 222 | 1.5 |
| 12 | 450 | 15,000 | 3.6, 1.34 | 0.52 | 268 | 1.4 |
| 32, with kills | 141 | 5,480 | 2.8, 0.86 | 0.37 | 102 | 1.7 |
| 32, with kills | 188 | 7,320 | 3.2, 0.96 | 0.41 | 130 | 1.6 |
| 32, with kills | 281 | 10,200 | 3.4, 1.28 | 0.43 | 205 | 1.7 |
| 64, with kills | 141 | 5,420 | 2.9, 0.86 | 0.41 | 82 | 1.4 |

A node's own CPU for a desktop is the same at 3 and 12 nodes, about 235 desktops for a busy core at 250 a node. What a
machine carries is not: 12 nodes reached at most 85% of what each of 3 did, where the target is 90%. There were one or
two runs of each, not three, and none on 48 nodes. The 3-node runs shared their manager's machine with other runs.

The limit is the tunnel. With 450 desktops on each of 12 nodes its one main thread took 68 to 100% of a core on the nodes'
machines, 91% on the median one, while the log's thread took half of one. The probe, which runs no Millpond code, slows
with the storm in every row. In the three runs on 32 nodes `millpond slow` gave the network 76 to 85% of slow reads' time
and 52 to 55% of slow writes'.

It gave another 27 to 39% of slow writes' time to `drive write`, although the kernel counted 0.12 to 0.17 ms for a write.
That was not explained.

### The site on 32 nodes: a full link feeds itself

| Second | Into a node, MB/s | Probe: p50, p99, ms | Writes: p50, p99 |
|---|---|---|---|
| 4 | 129 | 12, 99 | 19, 328 |
| 12 | 165 | 14, 91 | 23, 260 |
| 20 | 193 | 18, 138 | 36, 934 |
| 28 | 208 | 23, 221 | 66, 2,753 |
| 44, after the kills | 203 | 22, 300 | 303, 9,044 |
| 58 | 203 | 24, 308 | 401, 14,680 |

So it was lost before anything was killed. The links were nearly full with two copies, and then destage began.
Destage by reference should add a fifth. Even in the runs that kept up it added more: with 6,000 desktops a node took 85 MB/s
until second 18, and 132 at second 28. In all four site runs, 70 to 84% as many `pool.references_lacking` were counted as scattered
segments, so most segments needed a second try with more blocks attached. The likely cause is that a first-choice log that
is once late is avoided for a while, and so lacks the records that went to the spare. The bytes of each cause were not counted.

With 9,000 desktops, 14% of writes were hedged, against 3% with 6,000. From about second 22 the hosts changed their sets of logs
30 times a second in all, and over 60 after the kills, which replaced 103,000 epochs. Each such change costs a destage, and gains nothing when every
node is as congested as the next. By the end logs were refusing to lend, and writes waited 3 s for credits.

These runs are short beside a disk's time between destages, and most disks destaged first at about the same time. Their last
two thirds therefore hold a wave of destage and a node's loss, and probably overstate a ten-minute storm's mean traffic.

### The site on 64 nodes: the manager

This run was meant to show that the site has a short tail once the links have room. It did not. The links had room, the
median write took 7.4 ms, and two other things failed.

**The one manager's thread was busy from the first second to the last.** Hosts logged 628 times that it did not answer while
the desktops were being attached. The killed host's disks were not taken over until second 81. In the next ten seconds
the manager logged 305 times that a host was down, and 25 times that it was moving a silent one's disks. One host was dead. Fencing held, and every
byte was right. 180 commands failed, and `millpond slow` got no answer.

It was not profiled. The manager was already at 0.71 of a core, and etcd at 1.45, with half the desktops and under 250
writes a second to etcd's disk. On one machine, 120 desktops of 30 images cost them 0.28 and 0.88. So the load is probably reads,
and the suspect is `Library::look`: hosts together list every image's record up to 400 times a second, and the idle disks
made that 130 images. `bench/crowd.py` missed it because its stand-ins boot nothing. Hosts should ask only for what changed,
and a manager that is itself behind should not count others' silence.

**Two of the 75 host machines fell seconds behind early**, while the rest kept up. They
lost 2.9 and 1.7 of their cores to the hypervisor. Before second 84 the whole site's write p99 in a second was
from 49 to 1,704 ms, and 125 in the median one.

### Not run

The whole ten minutes, recorded boots at this size, and three managers.

## Up to ee50c2d

These are of the first design: one drive and two threads to a node, every byte written twice, and every process
reporting to every manager. [scale.md](scale.md) says what was learnt from them.

| | Target | Measured | |
|---|---|---|---|
| Throughput for each node, at 24 nodes over that at 3 | 85% | [Three sets of runs](#from-3-to-24-nodes) | Met in two of three |
| The site: 9,000 of 12,000 desktops on 400 hosts, for ten minutes | 350,000 writes a second, with their reads | 351,000 writes and 540,000 reads, on 132 nodes | Met |
| With 2,000 clones, and a host and a node lost | No wrong byte | None, in 2.8 TiB read and 1.6 TiB read back | Met |
| The site's p99 | 5 ms and two round trips: about 9 ms | [Over ten times that](#the-site) | **Missed** |

### Hardware and method

Each machine is virtual, on shared AMD EPYC servers, with 4 or 8 cores, 4 GiB a core and 24 GiB of free
disk. Their speeds vary between runs and from one to another. The network is a tunnel that runs on the
machines' own cores, and it is the main limit below. A probe of seven machines gave:

| | |
|---|---|
| Round trip, idle | p50 1.0–1.6 ms, p99 1.5–2.4 ms. The site's machines were rated at 2 ms |
| Sending to three others at once | 170–520 MB/s, for 1.2–1.7 cores. The round trip's p99 is then 7–220 ms |
| Disk | 2–5 GB/s; a synchronous write of 32 KiB takes 0.10–0.16 ms |

A machine runs one node, or hosts and their share of the client, or etcd and a manager. Every run is a
[storm](../docs/dev/benchmarks.md) on a new cluster, with 30 images, two copies, TLS, and logs of 1 GiB.
Rates are of the last two thirds of a run, and latencies of all of it.

```sh
millpond --config keys/millpond.toml init a=10.0.0.1     # once; copy keys/ to every machine
bench/site/drive --me ADDRESS --founded keys --nodes ADDRESS... --hosts ADDRESS... \
  --data /var/tmp/pond --out results --desktops 7200 --seconds 21 -- --images 30    # on every machine
bench/site/summary FOLDER...                             # each machine's results
bench/site/plot storm.png FOLDER/shard.json...
```

### From 3 to 24 nodes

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

### The site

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

### Managers and etcd at ee50c2d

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

## Recorded boots of one new image

768 desktops start within 7 s, on 384 hosts with empty caches, against 12 nodes. The hosts are restarted before the second
morning. It is one run of draft A, on machines of 4 cores for a node and 6 for 16 hosts. Every byte was right.

| | First morning | Second |
|---|---|---|
| A desktop's wait for I/O until its desktop: p50, p99, s | 7.1, 13.6 | 1.3, 1.9 |
| Reads: p50, p99, ms | 0.21, 22 | 0.16, 0.67 |
| Writes: the same | 3.7, 22 | 2.8, 7.9 |
| Probe: the same | 2.7, 28 | 2.1, 4.9 |
| MB/s out of a node in the first 20 s: least, mean, most | 171, 283, 471 | 1 at most |

So every node shares the first morning's reads, but the busiest sends 1.7 times the mean. [Warm a new image](../docs/desktops.md#boot-caches) beforehand.

## The ten-minute run, as the manual gave it

This is one run of commit a6906d5c, with [`bench/site/drive`](../docs/scale.md#running-a-storm-on-many-machines): 30 new images, encryption, TLS, logs of 2 GiB, and hosts with 2 GiB, no cache file and the cluster's key.
Each of 48 drives, each four hosts and each manager had a virtual machine of 6 cores. The hypervisor took half a core from the average one, and their network is a tunnel that runs on those cores.
The *probe* is a bare TCP round trip through it, during the storm.

2,000 clones and 200 snapshots are made meanwhile. After five minutes 12 storage machines and the machine of a manager and of etcd's leader lose power, and 40 hosts are killed.
The rebuild starts 75 s later.

| Latency, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| The probe | 4.0 | 26 | 68 |
| A bare durable write on a storage machine | 0.4 | 4.2 | 11 |
| Writes of the desktops that kept their host, among 351,000 a second | 5.9 | 42 | 23,000 |
| Their reads, among 540,000 a second | 3.4 | 39 | 23,000 |

| | Target | Measured |
|---|---|---|
| Bytes | All right | All right: 2.8 TiB read in the storm, and 1.6 TiB read back. No request failed |
| Write p99 | Within 5 ms of the probe's | **16 ms over.** On the 70 machines that lost no host it was within in 27 of the 30 stretches of 10 s before the loss, and in 4 after |
| Write p99.9 in each 10 s | Within 100 ms of the probe's | **In 52 of 60** on those machines |
| Longest wait of a desktop that kept its host | 1 s | Under it on 88 machines of 100, **up to 3.1 s on 11, and 99 s on one** that lost up to 3.7 cores to the hypervisor. That one makes the p99.9 above |
| The lost hosts' 1,200 disks are taken over | 3 s | **2.4 to 4.4 s** |
| Their desktops run again, once the benchmark has moved each back to its own machine | | **Within 21 s**, but for that machine's |
| 69 GiB of copies are rebuilt | | 194 s |
| 2,000 clones | | 0.9 s |

The logs wrapped nine times. The pools ended three quarters full, and the cleaner found next to nothing to copy.
**Not measured:** an old pool. [The journal](scale-runs.md) has the evidence, and two runs that failed.

This was its load in the last 400 s. A rack was down for 300 of them. Data that does not compress takes about three times the bytes.

| | Mean | Most |
|---|---|---|
| Into one drive's node; out of it, with hosts' caches too small for the images, MB/s | 42; 91 | 46; 153 |
| Written to the drive; read from it, with a log that wraps, MB/s | 76; 92 | 88; 112 |
| Cores busy in its node, without the network's own | 1.1 | |
| For 30 desktops on a host: cores; MB/s out; in | 0.4; 5; 11 | |
| Cores busy in a manager; in a member of etcd | 0.4; 0.6 | 0.5; 0.7 |
