# Managers at ten times the site

## The problem

At 400 hosts each manager was half busy, and by reading several costs grew with the product of hosts and nodes. To see them
without 4,000 machines, `bench/crowd.py` puts real managers and etcd among stand-ins with real connections. The simulator would
have given counts, but not the kernel's and TLS's share, which proved to be a third.

All runs were on one machine with a load average of 30 to 90. "Before" is 2bab3c2, and "after" is
10b2744. [scale.md](../docs/scale.md#what-managers-carry) has all the figures after.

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

## Left as it was

- The census still decodes every layer and disk in each round, and victims are ranked among all of a manager's segments.
- Every command compares the one `era` key. Commits that only compare a key share a batch, and 2,000 clones take half a second. It will matter when the
  metadata is sharded, or if interrupted commands become common, since each makes all others start again.
- Nothing was run with 120,000 attached disks, or with ten sites' commits on top of the crowd.
