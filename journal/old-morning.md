# An old desktop's morning

**The problem.** Only images had boot sets. After a month in which updates replaced 30% of what it reads at boot, a desktop
waited for 3,478 requests to nodes and 151 MiB, where a fresh clone waited for none. A scan of its profile made 173 requests for each MiB.

All figures are by a model, from a machine that carried a load of 70 to 100 on 32 cores, with files in memory. Counts and CPU times
mean something there. Latencies varied by half between two runs of the same thing.

## Batched reads

A scan of 256 MiB in reads of 1 MiB, after 30 days of 3,000 small writes:

| | Requests a MiB | Nodes' CPU, s | The host's |
|---|---|---|---|
| 0.8.0 | 173 | 2.59 | 0.91 |
| Short extents share `kReadSteps` requests | 3.4 | 2.20 | 0.73 |
| And a node joins steps within 6 blocks of each other | 2.9 | 0.99 | 0.82 |
| The floor: the same data, never overwritten | 1.0 | 0.27 | 0.31 |

I expected the messages to be the nodes' cost. They were not: it was a read of the drive and a call to a shard for each extent. Half of the extents are what
is left of the first large segments, and lie a block or two apart. What remains is a read for each block that was written by itself, which only the cleaner can join.

- **No new method.** 0.6.0 answers `kReadSteps`, so an upgrade needs no case.
- **The batch is a loader under the cache.** Each extent still goes through `CachedReader`, so joining other loads, scans and the cache file work as before.
- **A batch proves nothing.** Its zeros may mean damage or a missing segment. Such steps are read again singly, and only those reads judge, or have copies mended.
- **A late batch is hedged as batches.** Falling back to single reads would answer a slow node with a hundred requests.
- The steps of one request each read their segment's table if it was not kept yet. They now wait for one read.

A read of one extent takes the old path, so `bench/one-host` gains nothing. One run each of 0.6.0, 0.8.0 and this: sequential reads made 1,822, 1,493
and 1,631 MiB/s, for 586, 1,348 and 1,250 µs of the host's CPU a MiB. Uncached reads of 4 KiB cost it 15.8 to 17.2 µs in three runs of 0.8.0, and 15.6 to 19.8 now.

## Where the list lives

| Option | |
|---|---|
| A segment that a field of the layer's record names | Not built. Snapshots, rollbacks, merges, the tally, the mover, a drain and `check` would each need a rule for it, and a forgotten one leaks or deletes |
| Data of the disk, at block 2³⁹ | Chosen. All of those carry it already, and it is encrypted and erased with the disk. One rule is left: `find_uses` skips it, so that its damage is nobody's fault |

The price is that a disk's size counts up to 256 KiB that its guest did not write.

## What is in it

All that a boot read, by block number, and not only the disk's own blocks. An update replaces blocks that were the image's at
the last boot, and the morning after an update is the one that matters. Which blocks are its own is looked up at each opening, and that
look-up is also what brings the map's pages and the chain's views into memory. So the list is stored again only when the guest's habits change.

An update that writes files to new places is not foreseen. That boot has only the guesses below, and the next has the new list.

## When it is fetched

One boot of 7,920 reads, flat out, 2 s after the disk is opened on a restarted host. The client is in Python.

| | Requests waited for | Time, s; the same boot again, all cached | The host's CPU, s |
|---|---|---|---|
| 0.8.0 | 3,478 | 2.86; 0.73 | 1.03 |
| 8 MiB on opening, the rest once the guest reads | 0 | 1.41; 0.83 | 0.52 |
| All that memory allows on opening | 0 | 1.05; 0.95 | 0.36 |
| A fresh clone, in that run | 0 | 0.77; 0.82 | 0.31 |

The second row is commit 2425adcf. It never waited for a node, but shared its loop with the fetching. The third costs a disk that is
opened and not booted one fetch of its set, so takeovers and migrations are left out.

Thirty sets of 150 MiB need not fit. Own blocks are not favoured, since they are read once and would push images out. A full cache keeps newcomers
only in its ring, so each disk stays at most its share of that ahead of its guest. A miss in the list fetches again from there, until twice the set has
been fetched: without that bound, random reads of a listed region larger than memory would each fetch 64 ranges.

In the simulator, with 1 ms round trips (`OldDesktops.WaitHardlyLongerThanFreshClones`), 1,024 reads waited 17.2 ms on the old desktop and 17.4 on a fresh
clone. This machine's kernel has no netem, so real processes were not measured with a delay.

`bench/storms --seconds 8 old:8:--speed=8:--fill=0:--images=1:--aged=16M` gave median waits of 1.34 s against fresh clones' 1.01 on 0.8.0, and 0.51 against 0.70 now, with
0.12 requests waited for by each. An old desktop is not faster than a fresh one: that is the size of the noise.

With the pool filled and overwritten, `old:4:--speed=8:--images=1:--aged=16M`, one run each on cores that builds were also using:

| | Median wait, s | Fresh clones' | Read p99, ms | The client's own lag, p99 |
|---|---|---|---|---|
| Ceph, six OSDs | 17.3 | | 31 | 7.2 |
| 0.6.0 | 4.98 | 0.88 | 9.5 | 5.1 |
| da41de85, with its removed snapshots still in the trash | 0.87 | 0.59 | 3.4 | 2.7 |

The last ratio is 1.47, though no read waited for a node and the host's CPU was 50 µs a request against 49. So the target of 1.25 is not shown on real processes, and
needs a quiet machine. One of Ceph's OSDs of 2 GiB aborted after its storm, with two nearly full. Wearing even a small pool takes 35 to 55 s.

## Programs that no boot has run

Whole recordings that were held out, so that much of what they read is in neither the image's set nor the list. Six desktops, flat out:

| | Requests that each waited for, those for its image included |
|---|---|
| The list alone | 536 |
| And its own blocks that follow an unlisted miss | 377 |

That misses the 300 that a known boot easily meets. The first read of each file cannot be guessed. The image's boot set, which knows what neighbours ran, could
stand in for the list there. That is not built. After this run, lone misses were stopped from earning guesses, so that random reads make none.

## Hosts' CPU on recorded boots

It rose from 96 µs a request in 0.6.0 to 170 in 0.8.0, and the guess was unpacking. In a profile of one cold host with 30 desktops, libgcrypt and LZ4 were 9% together.
A third was the kernel waking threads: the host had spread over nine loops.

| | µs a request | Context switches in 12 s |
|---|---|---|
| 0.6.0 | 85 | 89,000 |
| 0.8.0's balancer | 128, 141, 168 | 142,000; 154,000 |
| The same with `loops = 1` | 107, 116 | 92,000; 89,000 |
| With fd9ac1de, which divides light disks later | 125 | 130,000 |

So about 25 µs is packing and unpacking, nearly all on workers, and is the price of encryption. The rest is loops. A loop with a few disks sleeps between nearly all requests,
tells the first loop of its reads every 5 ms, and calls it twice for a miss. The slowest desktop's wait followed: 2.3 and 2.6 s with the old balancer, 2.1 with the new, 1.9
and 2.1 on one loop, and 2.0 on 0.6.0. Not tried: telling less often, and one call for a miss.

## Measured again, on cores of its own

At 2ab26e18, one host, one image, `--seconds 8 --speed 8 --aged 16M --fill 0`, and files in memory. Each desktop read 215 MiB, of which 75 were its own. One run each, on eight cores.
The host had 1,400 MiB, so about as much for each desktop as one with 30 has by `bench size`.

| | Median wait, s: old; fresh | Ratio | Requests waited for | The host's CPU, µs a request | Nodes' |
|---|---|---|---|---|---|
| 14 desktops, both profiled | 1.85; 2.08 | 0.89 | 18; 0.2 | 155; 137 | 93; 89 |
| 12, with `cold_after = "1s"` | 1.21; 1.18 | 1.03 | 15; 0.3 | 136; 114 | 71; 66 |
| 30 and 1,792 MiB, on cores that builds overloaded | | | 20; 0.3 | 92; 83 | 44; 45 |

So the 1.47 was not found again, and nothing was changed. Under one read in 200 waits for a node. Of the first row's samples on hosts and nodes:

| | Old | Fresh |
|---|---|---|
| The host's loops | 3,888 | 3,549 |
| Its workers, which unpack | 325 | 84 |
| Nodes' shards | 363 | 12 |
| Nodes' logs | 1,990 | 2,144 |
| All | 6,886 | 6,249 |

An old desktop costs a tenth more CPU, to fetch and unpack what no neighbour shares. That shows in its wait only once cores run out. 240 of each, and a filled pool, were not measured.

Vitastor's driver lives the same month. Its files are left unfilled, which can only favour it. With four desktops, on busy cores, they waited 1.51 s against fresh clones' 1.39.
