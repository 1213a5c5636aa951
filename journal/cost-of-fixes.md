# What the fixes cost a storm

## 0.4.0

Several fixes are on a request's path: a checksum for each block that a host serves from memory, a note of each answer's time, an empty batch after a
log's last write, and a session for each of `dev`'s processes. They were timed together, not one by one.

`scripts/storm build/millpond`: 600 synthetic desktops for 30 s, on one 32-core virtual machine that ran nothing else. The two commits ran in turn, three times each.

| | Before, 3f3b421 | After, 8154d9d |
|---|---|---|
| Write p99, ms | 14.5, 3.3, 9.5 | 3.2, 2.9, 11.7 |
| Read p99, ms | 1.9, 1.7, 2.4 | 1.7, 1.5, 2.1 |
| Hosts' CPU for a request, µs | 70.9, 73.8, 72.6 | 73.4, 69.5, 73.1 |
| Nodes' | 40.8, 42.1, 41.3 | 42.5, 41.4, 41.9 |
| Device bytes for each written, in the storm | 2.29, 2.28, 2.28 | 2.27, 2.29, 2.32 |
| At rest after, s | 22, 26, 25 | 42, 29, 26 |

Every byte was right in all six. No difference stands out from the noise, except perhaps the time to come to rest. This storm leaves most cores idle. The
README's storms of 1,200 and 1,800 desktops do not, and were measured while `dev`'s processes [shared one session](bugs/a-frozen-node-was-woken-by-its-starters-exit.md).
They have not been measured again.

## 0.5.0

On a request's path are now a checksum of each write as it arrives, the charge for a reply until it has left, and the hosts' marks in etcd. The method is the same.

| | Before, 7743f4e | After, 45b57ae |
|---|---|---|
| Write p99, ms | 5.1, 3.6, 49.7 | 4.2, 3.0, 2.9 |
| Read p99, ms | 1.9, 1.7, 3.5 | 1.8, 1.6, 1.5 |
| Hosts' CPU for a request, µs | 74.6, 71.7, 73.6 | 73.0, 71.9, 70.0 |
| Nodes' | 42.9, 42.1, 41.8 | 43.4, 43.0, 41.9 |
| Cores of etcd | 0.26, 0.25, 0.26 | 0.31, 0.31, 0.29 |
| Cores of the manager | 0.12, 0.11, 0.12 | 0.15, 0.15, 0.14 |
| At rest after, s | 22, 26, 32 | 34, 31, 31 |

Every byte was right in all six. Only etcd's and the manager's work stands out from the noise, by about a fifth.

## 0.6.0, beside 0.3.0

The method is the same. The first commit is the release before all these fixes, so the table also has the work on speed of 0.4.0.

| | Before, ca461ac | After, df87019 |
|---|---|---|
| Write p99, ms | 3.5, 3.5, 4.4 | 2.9, 3.3, 4.2 |
| Read p99, ms | 1.7, 1.7, 1.9 | 1.6, 1.7, 1.9 |
| Hosts' CPU for a request, µs | 71.7, 75.4, 75.5 | 70.8, 74.2, 73.3 |
| Nodes' | 44.9, 46.7, 47.6 | 42.9, 44.1, 43.3 |
| A snapshot's median, ms | 8.5, 9.3, 9.3 | 11.7, 13.2, 12.7 |
| 2,000 clones, s | 0.27, 0.28, 0.26 | 0.35, 0.36, 0.43 |
| At rest after, s | 17, 19, 19 | 18, 18, 18 |

Every byte was right in all six. Guests' requests are no slower. Snapshots and clones take about a third longer, which was not traced to one fix.
This cluster has one member of etcd, so it does not pay for [reading from two](bugs/one-bit-in-a-member-of-etcd-erases-a-disk.md).

## 0.7.0

The storm now opens each disk by an attachment, and renewals carry marks. This time it had 1,200 desktops, with files in memory:
`TMPDIR=/dev/shm scripts/storm build/millpond --desktops 1200`. The rest of the method is the same.

| | Before, 32ef1da | After, 33f17b8 |
|---|---|---|
| Write p99, ms | 17.4, 3.9, 4.0 | 5.1, 4.9, 5.0 |
| Write p99.9, ms | 42.5, 10.5, 10.6 | 14.6, 9.9, 14.2 |
| Read p99, ms | 6.8, 1.7, 2.0 | 2.0, 1.8, 2.0 |
| Hosts' CPU for a request, µs | 71.6, 68.2, 70.0 | 70.6, 68.9, 70.9 |
| Nodes' | 46.0, 41.5, 41.8 | 42.5, 41.7, 42.1 |
| A snapshot's median, ms | 11.1, 10.1, 11.1 | 11.0, 10.4, 10.9 |
| 2,000 clones, s | 0.36, 0.44, 0.39 | 0.41, 0.38, 0.35 |

Every byte was right in all six. The first run on a fresh machine is slow, and was the old commit's both here and below.
**The writes' p99 rose by about 1 ms, or a quarter.** The suspects were the marks, the stored deal, the new placement and the
bounded groups. A second series ran four programs in turn, without `--settle`. That machine was noisier, so each write p99 has
the p99 of the client's own lag beside it, in ms:

| Program | First | Second | Third |
|---|---|---|---|
| 32ef1da | 52.2 (4.5) | 3.9 (0.4) | 5.5 (1.7) |
| 4820ea8: marks, but the old deal and placement | 6.4 (1.6) | 4.7 (0.4) | 4.9 (0.9) |
| 33f17b8 | 5.5 (1.2) | 7.6 (2.7) | 4.8 (0.4) |
| 33f17b8, less the line of `NodeLink::renew` that adds marks | 4.1 (0.7) | 3.9 (0.4) | 3.9 (0.4) |

So the marks cost all of it, and attachments, the deal and placement nothing that shows. The marks stay, since they are what
lets the third log tell that both others have lost a write. Neither the median nor the nodes' CPU moved, so a few batches are slow, not all.

The first suspect was the writing of marks. It was their arrival. Every host renewed at the multiples of 200 ms on its clock, and on one machine that is one
clock. In a profile of 360 desktops, all 29 of the logs' samples in renewals fell within 10 ms of the period, and came to 0.43 ms for each log each time.
At 1,200 that is 1.4 ms in every 200, which is just the hundredth that a p99 sees. Commit a710825 gives each host instants of its own, from its name. The
busiest 5 ms then had 5 samples of 39. The marks are as they were. The machine was too busy to show the p99 itself.

## 0.8.1

Reads are now confirmed by default, and a host's threads share one heap. The two were not timed apart. Each commit ran three times in turn, on a machine that ran nothing else, with files in memory:
`scripts/storm build/millpond --seconds 10`, with `--desktops 1200`, and with `--workload recorded --desktops 120 --speed 8 --held-out`.

| | Before, 648e3e18 | After, 643b8021 |
|---|---|---|
| 1,200 desktops: write p99, ms | 20.5, 7.1, 5.4 | 11.3, 8.2, 8.0 |
| Write median | 2.1, 1.2, 1.0 | 2.5, 2.2, 2.2 |
| Read p99 | 17.7, 5.9, 4.0 | 10.2, 6.8, 6.9 |
| Read median | 1.1, 0.6, 0.5 | 1.7, 1.5, 1.5 |
| Hosts' CPU for a request, µs | 85, 81, 83 | 102, 108, 106 |
| Nodes' | 43, 42, 43 | 45, 46, 45 |
| 120 recorded boots: write p99, ms | 3.3, 3.4, 2.8 | 4.6, 4.0, 3.7 |
| Read p99 | 2.0, 2.1, 1.6 | 2.6, 2.0, 2.1 |
| Read median | 0.28, 0.28, 0.25 | 0.66, 0.58, 0.58 |
| Hosts' CPU for a request, µs | 169, 164, 154 | 291, 269, 266 |
| Nodes' | 40, 39, 37 | 95, 93, 90 |

Every byte was right in all twelve storms. A read's median is over twice as long, and recorded boots, which mostly read from the cache, cost hosts two thirds more CPU and nodes over twice as much.
The fix stays: nothing cheaper is sound on a machine that cannot see its own pause.

These runs also showed a bug that no test had. Each of the later commit's took over two minutes longer, since `dev up` waited in vain for hosts' memory.

## 0.8.2

The method is that of 0.8.1. `dev up` now has three members of etcd, and hosts store their marks more often in a large cluster. The changes were not timed apart.

| | Before, f31eab66 | After, f9833d2a |
|---|---|---|
| 1,200 desktops: write p99, ms | 10.5, 9.0, 9.3 | 14.0, 10.4, 18.9 |
| Read p99 | 9.0, 7.5, 7.9 | 12.7, 8.8, 17.2 |
| Hosts' CPU for a request, µs | 99, 96, 99 | 93, 97, 94 |
| Nodes' | 50, 45, 45 | 44, 45, 44 |
| Cores of etcd | 0.44, 0.41, 0.43 | 1.35, 1.32, 1.43 |
| 120 recorded boots: write p99, ms | 4.4, 4.1, 5.4 | 5.4, 4.1, 8.3 |
| Read p99 | 2.3, 2.1, 3.1 | 3.2, 2.3, 5.3 |
| Hosts' CPU for a request, µs | 267, 255, 274 | 288, 275, 297 |
| Nodes' | 94, 92, 96 | 100, 93, 104 |
| The machine's own wait for cores, over both storms, s | 19, 6, 31 | 53, 17, 158 |

Every byte was right in all twelve storms. **The later commit's p99 is better in no pair, and worse by half at the median of the synthetic storm.** Part of that is noise: the virtual machine waited longer for its cores in those runs,
and the slowest run waited longest. In the two runs with nearly equal waits, 19 and 17 s, the commits are level. Three runs cannot say how much is real. etcd's extra core is.

## 0.8.3

The storms are those of 0.8.1, but a filter cut off their summaries by mistake. So each figure is the median of the p99s of the first eight seconds, which cannot be compared with those above.
Whether every byte was right was not kept either. The changes were not timed apart.

| | Before, 7d5a2afa | After, 611b1079 |
|---|---|---|
| 1,200 desktops: writes, ms | 12.3, 17.7, 8.8 | 11.0, 16.1, 16.1 |
| 120 recorded boots: reads, ms | 2.6, 3.3, 3.2 | 3.4, 2.9, 4.1 |
| The machine's CPU time, over both storms, s | 1,392, 1,102, 1,101 | 1,160, 1,087, 1,115 |
| Its own wait for cores, s | 11, 68, 19 | 41, 27, 106 |

The ranges overlap. The later commit's third run is its worst, and waited longest for cores. Long writes at depth, whose window changed, were not timed.

## 0.8.4, beside 0.8.0

The method is that of 0.8.1. This is the cost of all four releases together.

| | Before, 648e3e18 | After, 20ec8901 |
|---|---|---|
| 1,200 desktops: write p99, ms | 12.3, 6.3, 11.3 | 9.2, 11.9, 31.2 |
| Write median | 1.1, 1.0, 1.5 | 2.2, 2.8, 5.4 |
| Read p99 | 10.6, 4.8, 9.3 | 7.7, 10.9, 28.4 |
| Read median | 0.6, 0.5, 0.7 | 1.5, 1.9, 3.9 |
| 120 recorded boots: write p99, ms | 2.5, 2.9, 3.3 | 3.8, 4.5, 4.4 |
| Read p99 | 1.5, 1.6, 2.0 | 2.0, 2.7, 3.0 |
| The machine's CPU time, over both storms, s | 863, 813, 830 | 1,048, 1,058, 1,046 |
| Its own wait for cores, s | 7, 5, 28 | 7, 34, 146 |

Every byte was right in all twelve storms. The fixes cost a quarter more CPU, and about double the synthetic storm's medians even in the quietest pair. The worst run waited longest for cores.
