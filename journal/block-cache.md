# The block cache and the read path

The first two sections are of a cache that [another has replaced](extent-cache.md).

Hosts and nodes use the same cache. In a storm many
clones read one boot set, while exports, backups and virus scans read whole disks once.

All times here come from a 32-core machine that was running other builds and clusters, at a load
average of 30 to 55. Counts and CPU time are the figures to trust.

## S3-FIFO against LRU

A throwaway program fed both the same trace: a cache of 16,384 blocks, a working set with a Zipf
exponent of 0.9, and some never-repeated blocks after each read of it. Misses are of the working set,
over a million reads after a million of warming up.

| Working set | Scan blocks for each read | LRU misses | S3-FIFO misses |
|---|---|---|---|
| 0.8 of the cache | 0 | 0.0% | 0.0% |
| 0.8 | 1 | 23.3% | 0.1% |
| 0.8 | 4 | 38.5% | 1.8% |
| 4 times the cache | 0 | 26.2% | 22.2% |
| 4 | 1 | 42.3% | 21.4% |
| 4 | 4 | 54.0% | 22.4% |

The cache is split over 64 hash tables so that no single rehash moves more than 1/64 of it. Its hash
is our own mix and not Abseil's, which differs between processes: the hash decides which evicted
blocks are remembered, and a simulated run must repeat exactly.

## Long reads

The first version (8213b1c) cached every block that a guest read. The guess was that one allocation
and one copy a block would be lost in the cost of the socket. A profile of uncached 1 MiB reads said
otherwise: hash-table lookups, inserts, `malloc` and `free` were over 40% of the samples, and both
kernel copies together 10%.

Now a read of 256 KiB or more is cached only if a second caller joins it, or it comes again within
about a cacheful of such reads. `pool_bench transfers`, both versions at the same time, three times,
with node and client on one thread:

| Uncached 1 MiB reads | CPU for each, ms | MiB/s |
|---|---|---|
| Cache everything | 3.12, 2.51, 3.11 | 303, 396, 309 |
| Cache when repeated | 1.92, 1.62, 1.37 | 522, 571, 664 |

The price is that such a range of a golden image crosses the network twice for each host, not once.

Other figures from that benchmark, in one run, as CPU of both ends for each read: 0.75 µs from the
host's cache; 6.2 µs from the node's with 32 in flight (161,000 a second); 44 µs from the device
(18,700 a second, on a disk that others were using); and 0.7 to 1.0 ms for 1 MiB from the node's
cache. A quarter of the cost of a 4 KiB read from the device was glibc's allocator. A later run, at a
load average of 24, gave 26 µs and 31,000 a second for those, and 765 MiB/s for uncached 1 MiB reads.

## Which copy

Readers pick the copy from a hash of the segment and the 1 MiB stretch. A random choice would spread
load as well, but would put every hot block in both nodes' caches and so halve them (arithmetic).

The second copy is asked after four times *its own* average latency, between 3 and 30 ms. Using the
first copy's average would make readers ever more patient with a node that is turning slow. Early
hedges are limited to a tenth of reads, since under overload they would only add to it. In the
simulator, with a node frozen or 50 ms away, no read of 600 took 10 ms, and the frozen node cost
fewer than ten hedges before it was avoided.

## When is a segment gone?

A reader with an old map must hear "stale" quickly, even while one copy is frozen. But a node with an
old disk also says that it lacks segments. So the answer carries the node's boot id, and counts as
proof only if the group's record has verified that boot.

The first version let a damaged copy outweigh a missing one. The cluster simulator showed the fault:
a node whose pool had failed could not delete a cleaned segment, a reader found that copy bad and the
other gone, and the guest got an I/O error where reloading the map would have served it.
