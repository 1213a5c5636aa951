# The map

A map must hold a scattered block in at most 12 bytes of memory, answer a guest's read in about a
microsecond, and take a destage of 50 to 5,000 scattered extents cheaply when it already has millions.

Figures are from `build/bench/chains_map/chains_map`: a 40 GiB disk under uniform 4 KiB writes. Counts
are exact. Times are CPU time on a 32-core machine that was overloaded by other work; the same program
gave times that differ by up to a factor of 2.6 from one run to the next.

## Pages: bit-packed columns

An extent is 48 bytes as a struct, and a segment's name alone is 20. In an aged map nearly every
extent of a page names another segment, so a table of segments in each page would save nothing
(arithmetic). But within a page each field spans a narrow range. So a page stores each field as a
column of offsets from its least value, in just the bits that the range needs. Rows have a fixed width,
so a page is searched as it is stored and never decoded: 7.4 to 9.4 bytes a block, with the cache's
overhead and the entries that newer levels hide. Varints might be smaller, but need a scan or a
second, decoded form; I did not build them.

Branches use the same format. At first a parent seemed to need its children's addresses, and so one
durable write for each height. A branch now points into "the segment that holds this page", and a
destage writes one segment of pages. With 16 extents or fewer, it writes none: they stay in the root.

## Folding: levels, not one delta

The design has one tree with deltas on top. Folding a few thousand scattered extents into a tree of
thousands of pages rewrites most of them. I built it as levels of trees, each folding a bounded range
into the next, and compared ratios between levels by changing one constant. "One delta" is the same
code limited to two levels, the upper of at most 4,096 extents.

| Pages written, as a share of data | 50 a destage, 0.1 M blocks | 50, 1.8 M | 500, 4 M | 5,000, 4 M | largest root |
|---|---|---|---|---|---|
| one delta | 7.7% | 36.7% | stopped at 5 minutes | | |
| ratio 16 | 5.2% | 6.5% | 4.1% | 2.7% | 284 bytes |
| **ratio 8** | 3.9% | 4.8% | 2.7% | 1.8% | 325 bytes |
| ratio 4 | 3.3% | 3.9% | 1.8% | 1.3% | 425 bytes |

One delta also cost 56 µs of CPU a write at 1.8 million blocks, against 6 µs, and up to 2,233 pages in
one destage, against 282. Its lookups were faster there: 0.9 µs against 2.8. Between the ratios, lookup
times were within the noise. A cold lookup reads a page or two in every level, and hidden entries take
memory (10.5 bytes a block at ratio 4), so I kept 8.

A cached lookup takes 0.5 µs in a map of 100,000 blocks. In one of 2 to 4 million, read uniformly, it
takes 2.1 to 3.6 µs, which misses the aim. I take that to be waits for memory, in four or five levels.
Prefetching a page's first two columns before the search took the two maps of 4 million from 3.5 and
3.6 µs to 3.2 and 2.6 in one pair of runs, and from 4.2 and 3.1 to 3.3 and 2.0 in another. It is kept.
The other times here are from before it.

Two things were wrong at first, and a test of one 16 TiB zero found both. A single extent in the top
level can hide millions below, and no level was over its size, so nothing folded: a map now folds
whenever half of its data is hidden. And a tree never lost height, so one extent took two pages.

## Counting data blocks

An exact count needs a lookup under every change. That is cheap if the pages are cached, and one more
read for each write if the map is larger than the cache. So it is exact for small maps, long changes
and cached pages, and otherwise an upper bound, clamped to the sum of the levels.

## Views

A view covers 32 MiB of a disk, and gives each block's owner in 4 bytes a run.

| Depth | Lookup with views, ns | Walking the chain, ns | Building all views of 4 GiB, ms |
|---|---|---|---|
| 1 | 301 | 320 | |
| 10 | 499 | 1,860 | 12 |
| 100 | 495 | 11,745 | 46 |
| 1,000 | 607 | 127,648 | 386 |

The oldest layer is left out of views: it owns whatever nothing else does. So a clone of a plain image
has no view at all, and building one never reads the image's map.

Views are keyed by the ids of a chain's layers, not their revisions, and so survive cleaning. That is
safe only if a frozen layer keeps an entry for every block that had one. So when the cleaner drops
blocks that all clones hide, it writes zeros over them, and does not remove their entries.
