# Managers at ten times the site

Drafts A to G, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

## The problem

At 400 hosts each manager was half busy, and by reading several costs grew with the product of hosts and nodes. To see them
without 4,000 machines, `bench/crowd.py` puts real managers and etcd among stand-ins with real connections. The simulator would
have given counts, but not the kernel's and TLS's share, which proved to be a third.

All runs were on one machine with a load average of 30 to 90. "Before" is 2bab3c2, and "after" is
10b2744, whose figures were:

| Hosts and nodes | 1,000 and 3 | 1,000 and 250 | 4,000 and 250 |
|---|---|---|---|
| Cores for all three managers, idle | 0.26, 0.23, 0.28 | 0.52 | 0.75, 0.88, 0.83 |
| Cores for etcd | 0.17, 0.14, 0.17 | 0.18 | 0.12, 0.13, 0.12 |
| A manager's memory, MiB | 31, 30, 29 | 40 | 62, 57, 57 |
| 2,000 clones, seconds | | 0.3 | 0.6, 0.5, 0.5 |
| `status`, with 2,000 disks | | 0.5 | 0.6, 0.6, 0.6 |
| 40 hosts die, until their 1,200 disks have new owners | | 2.7 | 3.8, 6.8, 4.8 |

| Cores for three idle managers | Before | After | Target |
|---|---|---|---|
| 1,000 hosts, 3 nodes | 0.76, 0.82, 0.83 | 0.26, 0.23, 0.28 | 0.25: at the line, and missed twice in three |
| 1,000 hosts, 250 nodes | 1.37, 1.44 | 0.52 | |
| 4,000 hosts, 250 nodes | Not all up within 45 s | 0.75, 0.88, 0.83 | 1.5 |

A rack's failover among 1,000 hosts took 48 and 20 s before, and 3.4 and 2.7 s after. I did not find out why it was so slow.
Among 4,000 it missed its 5 s once in three. By reading, `Hosts::place` copies and weighs every host for each dead one.

## One manager for each process

| Option | |
|---|---|
| A process reports to one manager, which passes it on | Not built. A verdict of silence rests on nodes that this manager has heard without a gap, and second-hand reports have the relay's gaps too. It also needs new messages between managers of two releases |
| **Hosts rest, and their logs vouch for them** | Every manager already hears from each log when each host renewed. So a host's own heartbeat is needed only for its figures, and to show that orders would reach it |

A host still tells the other managers every 2.5 s, so that one that has just started has heard everyone within the 3 s that it
listens. The manager names the rest, and an old one names none, so releases mix. Nodes do not rest. The trap was a host's name: a
second process may take it if the first is not heard, and a resting one is not. That now asks the logs too.

## What each step gained

With 1,000 hosts and 250 nodes, from 1.4 cores:

| Step | Cores |
|---|---|
| Resting hosts, differences of the list of nodes, and a roster that reads only changed records. Not measured apart | 0.70, 0.68 |
| Failover sifts the hosts every 750 ms and watches only the quiet ones; renewals lie in flat tables; the view is rebuilt less often | 0.52 |

I had expected heartbeats to be nearly all of it. After the first step the profile was led by walks through trees of all hosts, twenty
times a second, which miss the cache at every step.

At 4,000 hosts the site then failed to start within a minute. Each newcomer's 2,000 groups were copied and encoded for it alone, which took
over a third of a manager, so heartbeats timed out and asked again. A protobuf parser merges the parts of a message, so the lists are now encoded once
and appended as bytes. All were up after 25 s, with stand-ins starting at 1,300 a second.

## The cleaner

Each manager listed every segment from every copy in each round. Nodes now keep their last 65,536 changes, and a round asks each node once.
A digest for each group would have been simpler, but in a storm every group changes. The full listing remains for gaps, and for deletions that
missed a copy. It was first spaced by 200 times its own duration. The simulator then left 172 KiB in the pool for three minutes after two nodes had
died, most likely because listings that waited for them put the next one off. It is now spaced by its length. The gain was not measured at scale.

A manager's memory rose for as long as a full pool was busy, to 250 MiB in 16 minutes. That is the size of its cache of map pages, which kept the pages of
deleted maps until it was full. It now drops those of each segment that it erases. Under `bench/cleaning.py churn`, with 200 clones and pools of 256 MiB,
it went from 5 to 31 MiB in six minutes before. After, it stayed at 12 MiB for five, and ended at 19. One run each.

## What a storm cost etcd

I suspected the listing of images, and each destage's commit. etcd's own counters, in a storm of 240 desktops of 30 images on one busy machine, showed
that its CPU follows the number of requests, at over a millisecond each, and that nine in ten were reads. Commits were already spaced. Reads went out at once.

| One run each | Requests a second | Cores: etcd | The manager |
|---|---|---|---|
| ca461ac | 390 to 680 | 0.79 to 1.00 | 0.27 to 0.34 |
| The same with `GOMAXPROCS=2`. Not kept | 580 to 790 | 0.75 to 0.82 | 0.34 to 0.39 |
| Draft A | 170 to 180 | 0.32 to 0.40 | 0.17 to 0.22 |

That commit has three parts, not measured apart. Hosts ask for the images that changed, and for 64 parts of boots at once. A manager answers both from
memory, after one update that began after the question. Reads that nobody waits for share a request every 40 ms. The manager knows these reads by
their keys, so there is no new message, and releases mix.

## Knowing what has changed

etcd's filter by revision still reads every value, and the cleaner then decoded all of them in each round.

| Option | |
|---|---|
| A watch | Not built. It needs a streaming client, which the simulator would not run |
| Managers pass on the values that they commit | Not built. It spares etcd all reads, but holds far more, and a mistake would be a wrong record |
| **Managers note only the keys, by revision** | Revisions have no gaps, so the ledgers together are either provably whole or seen not to be. Values still come from etcd |

A lost reply, a dead manager, `etcdctl` or a change to the cluster's record makes a gap, and that one interval is read the old way. There were two traps. Commits
share a revision, so one counts only when all of its commits are noted. And erasing an absent key reports somebody else's revision.

The census, the count of clones and the cleaner's accounts now follow those keys. Pauses between rounds were a multiple of a round's time, which would have run away: a
longer pause makes more changes, and so a longer round. They now follow only the part that does not depend on changes. Nothing was run with
120,000 attached disks before this, so its gain there was not measured alone.

## A power cut among 4,000 hosts

At first they were not all up after 30 s, in two runs of two, with every manager's thread full. Three causes were mended together, and all were up after 8.6 s, with 6,000 disks:

- A host with no view pulsed all managers twenty times a second while it registered. It now rests as others do.
- Each was sent 2,000 groups in an answer that came after its timeout, and asked again. Hosts now take turns, at 50 MB/s for each manager.
- Each group's check listed every node.

With 900 real desktops, questions about where their disks were also kept nodes from registering. Those are now paced. In the check of the promises that cut the failed
snapshots from 80 to 9, on an overloaded machine: so managers can still be swamped for ten seconds after an outage.

## Eras

One abandoned command cut all others short. A key for each command would need erasing, and a late attempt must not find it absent again. So there are 128, chosen by
the command's id. An era's number carries its key in its top bits, so no order to a host has a new field.

## Status and a rack's failover among 120,000 disks

At draft B, on an idle machine, `status` took 0.5 to 2.3 s and a rack 6.1 s. On a busy one the same work fed itself, which made the causes plain. A manager was late, so hosts left it and
its peers did without its ledger. They then read every record, and were late in turn. Over a third of the time was in `malloc` and `free`, at cache misses.

| 4,000 hosts and 250 nodes; load average 18 to 49 | `status`, s | A rack, s | Attaching all, s |
|---|---|---|---|
| Draft C, one run, under the profiler | 0.6 to 7.1 | 33 | 106 |
| Draft D, likewise | 0.6 to 2.7 | 3.0 | 38 |
| Draft E, likewise | 0.6 to 0.9 | 3.0 | 57 |
| Draft F, two runs | 0.6 | 2.2, 2.5 | 45, 47 |

The parts of each step were not measured apart:

- **Placing** copied every host's record for each dead host, and built a tree of all hosts for each image. It now has one ranking of pointers, and one of those that share each image. It is still
  a third of a manager's time in a failover.
- **`status`** decoded every disk. It now keeps a summary of each, and follows their changes every second, so it waits mostly for heartbeats. A manager takes 100 MiB more, with the longer ledger and huge pages.
- **Lateness is forgiven** in proportion to the number of hosts, in heartbeats and in ledgers. Up to 62 hosts a heartbeat's limit is as it was.
- **Changes of nodes** are encoded once. A manager that was behind saw every node change, and copied them all for each host.
- **Repair and the chronicle** rest in proportion to the groups. At first repair rested after every round, and a new site's groups were still being made a minute later. Each new group makes every
  listing begin again, which is the likeliest cause of draft D's slow answers.

A run of draft G at a load of 80 failed while attaching, because etcd did not answer in time.

Three managers of one cluster can each have another allocator, which cancels the machine's noise, though not their different shares of work. Cores, as means of five samples with 2,000 hosts:

| | Default | Changed |
|---|---|---|
| No fast bins; a larger thread cache | 0.40 | 0.41; 0.37 |
| jemalloc. Not kept: it would change every role | 0.39 | 0.27 |
| Huge pages, by glibc's setting | 0.39 | 0.30 |
| **Huge pages by `madvise`**, which reaches half the heap | 0.35 | 0.31 |

## What a real storm costs a manager

With 300 desktops of 10 new images on 30 hosts, one manager took 0.13 to 0.16 of a core. A third of that was libcurl and TLS, for 150 requests a second to etcd, and a fifth `malloc` and `free`. No function of ours
stood out. The requests were urgent reads and commits for 200 snapshots and 300 holds, 2,000 destages, and boots being recorded and read. Most of them are spaced, so their number grows slowly with the site.

Stand-ins for the site (448 hosts, 32 nodes, 12,000 disks) cost each of three managers 0.13. So the 0.3 to 0.66 of [the real site](scale-runs.md) is not explained by either. Its desktops ask for `status` once they have waited a second, which
[was very costly](after-an-outage.md), and that may be the rest. The site has not been run since.

## Left as it was

- A pool that is short of room still ranks all of a manager's segments in each round.
- After a power cut the cleaner, the count of clones and the census may each load the list of disks before any has kept it.

## Every target at 4,000 hosts

`bench/crowd.py --hosts 4000 --nodes 250 --disks 120000 --seconds 8`, at draft F, on one 32-core virtual machine that other work kept at a load of 18 to 28.

| 4,000 hosts, 250 nodes, 120,000 attached disks | Two runs | Target |
|---|---|---|
| Cores for each manager, idle | 0.20 to 0.26 | |
| The same with 2,000 commits a second | 0.46 to 0.56; 0.39 to 0.40 | Half of its one thread: **missed in one run** |
| Cores for each member of etcd then | 0.45 to 1.03 | Half of its four cores |
| Memory, MiB | 475 for a manager, up to 1,360 for etcd | |
| 2,000 clones, s | 0.45, 0.66 | 2 |
| `status`, three times in each run, s | 0.57 to 0.63 | 1 |
| 40 hosts die, until their 1,200 disks have new owners, s | 2.2, 2.5 | 5 |
| Every process is killed, from their start until every disk has its owner again, s | 46, 45 | 60 |

With 1,000 idle hosts and 3 nodes, the three managers take 0.16 to 0.21 of a core in all (three runs).
