# Promises 10 and 11, with many nodes on one machine

Storms on many machines had broken both promises, and two had collapsed: a manager fell behind and called live hosts down, and congestion fed itself.
Those machines were not to be had again. `bench/overload/failures` puts 12 nodes and 16 hosts on one, each node behind a narrow link.

Release 0.3.0 and commit 7028fd5 ran in turn, three times each. [The end of this entry](#the-figures) has the latter's figures. For 0.3.0:

| Fault | Longest wait, ms |
|---|---|
| A node is killed | 96, 57, 88 |
| A node freezes | 92, 64, 191 |
| A node and three hosts are killed: the other hosts' desktops | 74, 117, 100 |
| The same: those hosts' desktops | 3,246, 2,467, 2,444 |

The writes' p99 was 16 to 31 ms in 0.3.0, and 10 to 14 ms now, leaving out the lost hosts' desktops.

**What it shows.** Neither collapse appears at this size, in either version. Promise 11 held in all three runs. Promise 10 was missed twice in nine, both in one run, once by a
read of 163 ms when the longest write took 36. The cause was not found: the run kept no record of when that read waited.

**Looking for that read.** Release 0.5.0 then ran `node-killed` 16 times on a machine of the same size, and missed in none. The longest waits were 22 to 74 ms, and the
longest read took 59. Printing `millpond slow` after each run was no help, and was taken out: the storm's read-back fills the narrow links, and its reads of 1 MiB head the list.

**What it cannot show.** The site's 9,000 desktops on 32 nodes, links that are nearly full, or delay on a link, which this kernel could not add.

## The figures

`bench/overload/failures node-killed node-frozen rack-killed` boots 480 desktops on 16 hosts against 12 nodes, each on a link of 60 MiB/s, with three managers.
The fault comes 7 s into 15. These are three runs of commit 7028fd5 on an idle 32-core virtual machine. No byte was wrong, and no sound host or node was called down.

| Fault | Longest wait, ms | Promised |
|---|---|---|
| A node is killed | 74, 47, **163** | 100 |
| A node freezes | 53, 35, 60 | 100 |
| A node and three hosts are killed: desktops of the other hosts | 52, 55, **105** | 100 |
| The same: desktops of those hosts | 2,373, 2,203, 2,095 | 3,000 |

In 16 more runs with a node killed, of version 0.5.0, the longest wait was 22 to 74 ms.

## In a storm on eight cores

`bench/overload/run killed` and `frozen`, with `--desktops 240 --warmup 8 --seconds 14 --log-mib 512 --memory-mib 256`, on a draft of 5cab61cc. Four nodes had their files in memory and no limit on their links, and repair began after 3 s.

| Fault | The longest request before it, ms | After it | The median second's write p99: before; after |
|---|---|---|---|
| A node is killed | 25, 22 | 20, 20 | 10.2; 5.1, and 5.1; 4.3 |
| A node freezes | 26 | 50 | 6.5; 6.5 |

Promise 10 held in all three, so there was nothing to trace. The 50 ms came 12 s after the freeze. The 143 and 163 ms of earlier versions remain unexplained.
Those nodes' links were narrow or their machines busy, and [four kinds of bursts](drills-on-twelve-seeds.md#what-else-filled-the-links) that cause such waits in the simulator have since been cut.
