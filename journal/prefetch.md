# Reading on demand, or prefetching what earlier clones read

Desktops fall on hosts by chance, so a host holds one or two clones of an image, and its cache does
little for a boot. Most reads of the image go to a node: a round trip and two more wake-ups. Yet other
hosts have just read the same blocks in the same order.

Reading only on demand is the parent of commit 242f4e0, which adds prefetching. It was kept until
[boot sets](boot-cache.md) replaced it.

## The design

What a host has seen is in its cache already, so the order must be learnt where hosts meet.

| Option | |
|---|---|
| A node learns which block follows which, and adds successors to a reply | Not built. With more than three nodes the successor is usually on another |
| A boot list stored with the snapshot | Not built. It needs a format, commits and cleaning, and does nothing for a new image's first storm |
| One node keeps a layer's route in memory, and hosts fetch ahead in batches | Built |

After 32 short reads from a frozen layer, a disk reports their addresses. The node finds their median
on the route. If half lie near it, it answers with the next 96 steps, and the host fetches those that it
lacks, with one request to each node. Only a disk at the route's end, or off it, extends it: otherwise the
stray reads of hundreds of followers would bury the boot. A disk reports at most 65,536 reads of a layer,
and none while its host's cache serves them all.

The numbers 32 and 96 are first guesses, and were not tuned. Nothing depends on where files lie, only on
boots repeating roughly. No real guest's boot has been measured.

## Measurements

The storm, open loop, with counters added for the purpose, and prefetching switched off and on in one
binary. One run each; every byte was right. Reads are those of the images, and a miss is one that found a
block absent from the host's cache.

| For each read of an image | 150 desktops, 15 images | | 150 desktops, 3 images | | 600 desktops, 10 images | |
|---|---|---|---|---|---|---|
| | demand | prefetch | demand | prefetch | demand | prefetch |
| Misses | 0.66 | 0.38 | 0.28 | 0.13 | 0.56 | 0.17 |
| Requests to nodes, reports and batches included | 0.66 | 0.44 | 0.28 | 0.17 | 0.56 | 0.24 |
| Blocks fetched | 1.61 | 1.84 | 0.67 | 0.73 | 1.36 | 1.67 |

So it wastes 8 to 23% more bytes. The runs at 600 desktops were far overloaded, by other work on the
machine, so only their counts mean anything.

In the first setting, over two alternating pairs of runs, CPU for each request of the storm, writes
included, fell from 85 and 86 µs to 81 and 81 on hosts, and went from 72 and 74 to 73 and 68 on nodes. In
the counted runs it did not fall at all. That is within this machine's noise, as were the latencies: read
p99 ranged from 5 to 381 ms for the same binary.

I expected fewer misses to remain. These images are new, so the quickest clone misses everything, and
those close behind it reach blocks before they are reported. That share shrinks with more clones of an
image, and a site has 300. In the simulator, a second boot of 509 reads on a cold host waits for 61: its
first 32, and the last 29, which the first boot never reported.

### On a quiet machine

Commit febe784 on 32 cores, 900 desktops for 10 s, three alternating pairs. For reading on demand,
`kStepsPerReport` was raised to 999. Latencies are in ms.

| | Demand | Prefetch |
|---|---|---|
| Read p50 | 0.79, 0.63, 0.67 | 0.35, 0.46, 0.41 |
| Read p99 | 7.9, 7.3, 8.3 | 5.3, 16.0, 5.8 |
| Read p99.9 | 44, 58, 152 | 36, 197, 38 |
| Write p50 | 3.97, 3.36, 3.39 | 3.33, 4.09, 4.03 |
| Write p99 | 21, 45, 79 | 20, 96, 12 |
| Hosts' CPU for each request, µs | 91, 88, 89 | 86, 86, 85 |
| Hosts' memory, GiB | 6.9, 7.0, 7.0 | 7.7, 7.6, 7.7 |

The median read is about 40% quicker, and hosts use about 4% less CPU and 10% more memory. This load is
near saturation, and the tails overlap.

## Limits

- A route is lost when its node restarts, and is learnt again by the next boot.
- With many nodes a batch is split many ways. Reads still do not wait, but fewer requests are saved.
- After cleaning moves an image, its old steps are dead weight until the route fills and starts afresh.
