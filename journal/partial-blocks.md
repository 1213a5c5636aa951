# Partial blocks

Drafts A and B, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

## The problem

A write that covers part of a block reads nothing before it is acknowledged. Destage used to read what lay under it, and
send the completed block to both copies. A whole block costs a storm only an entry in a table, so partial ones, 18% of the
synthetic storm's, were all that made destage read drives, send data and write it at the peak. Misaligned 4 KiB writes cost twice the
CPU of aligned ones, against a target of 1.3.

## Which partial blocks there are

I expected to need a new map. Reading the workloads first showed that there are three kinds, and that only one does.

| Under the block | Where | What it needs |
|---|---|---|
| Zeros, or a neighbouring write | Most of the synthetic storm's, since its disks are mostly holes. The seams of misaligned streams | Nothing of the map. The block is whole already, but not in one piece |
| The image | 15% of the storm's; all of a fresh misaligned clone's | A map that can leave part of a block to the parent |
| The disk's own data | Hot blocks | The same, and a way to get the space back |

None of the 19,349 writes in the recorded boots is partial.

## Pieced blocks

A place in a scattered segment's table had six spare bits. They now say how many sectors of zeros lie before and after it. The
node already gets a checksum for what each record has of each block, and a CRC is linear, so it can seal such a block without
reading it. The host sends its own seal too, and the node compares. Otherwise a host that wrongly believed the rest to be zeros would get a valid
seal on wrong data.

A block between two records needs a second place. That is a form of its own, so that other tables stay at 28 bytes a slot. A block of three
pieces, or of a piece that a later write has cut, is still sent: the node has no checksum for less than a record's share of a block.

## Patches

| Option | Verdict |
|---|---|
| Extents of sectors | Not built. A block's checksum, its cache entry and its owner in a view would all have to be split |
| A mask in the block's entry, with the rest found beneath | Not built. An entry would no longer hide what is under it. Folding levels, merging layers, views and liveness all assume that it does, and a mistake in any of them frees live data |
| A second entry, under a block number of its own | Built |

The patch of block N is the entry for block 2⁴⁰ + N, and its mask is in its tag, in the bits that mark lost sectors. The two entries are
looked up, merged, moved and dropped separately. So the cleaner, repair and `check` did not change by a line: an image's block stays live under a patch
because the clone has no entry for it. The price is one rule for destage, that a new entry for a block hides its patch, and one
more lookup in the reads of a disk that has patches. Besides those, only diffs and boot sets have to know.

A second partial write completes the block, so a read has at most two places to go.

**Only over the image.** At first I meant to patch anything. But over a disk's own data, writes would alternate between a patch, which
reads nothing, and a completion, which reads two blocks. That is as many reads as before, and half of those blocks would take twice the room,
for good unless the cleaner learnt to complete them. Over a snapshot's data it is the same once the snapshot is merged. Over an image a patch takes just the room of the
completed block, so nothing has to complete it later. This was decided by that arithmetic.

The exception is an image that is deleted: its blocks under patches stay, where they would have been freed.

**Damage.** Only the patch says which sectors it replaces, so a lost patch loses its block, and never uncovers the old one. The other way round, my first version
failed a read of the patch's own sectors if the image's segment was missing, which completion would have survived. It now reads them.

**Upgrades.** An older host would read straight past a patch. So a map with patches has another version in its root, and hosts make none until every process has
stated a level that reads them.

## Figures

A quiet 32-core virtual machine, single runs, one build with each part switched off in turn. Completion alone is ca461ac, pieces came in draft A, and patches in draft B.

`bench/storms --seconds 8 synthetic:1200`:

| | Completed | Pieced | Pieced and patched |
|---|---|---|---|
| Sent, for each byte written | 2.4 | 2.1 | 2.1 |
| Device bytes for each, in the storm | 2.4 | 2.2 | 2.1 |
| The same, with settling | 4.6 | 4.3 | 4.2 |
| Write p50 / p99, ms | 1.9 / 9.5 | 2.0 / 9.7 | 2.2 / 7.5 |
| Read p50 / p99, ms | 0.46 / 5.8 | 0.53 / 5.3 | 0.53 / 4.2 |
| CPU a request, host and node, µs | 72, 37 | 69, 35 | 70, 34 |

The bytes are the result. The latencies differ by less than such runs do among themselves.

32 fresh clones of a full 1 GiB image, 6,000 random 4 KiB writes each at depth 16, with logs of 2 GiB. Misaligned ones start at any sector.

| | Completed | Pieced | Pieced and patched |
|---|---|---|---|
| Aligned: all servers' CPU a write until destaged; until settled, µs | 54; 75 | 52; 70 | 49; 66 |
| Misaligned: the same | 123; 140 | 109; 124 | 62; 86 |
| **Misaligned against aligned** | 2.3; 1.9 | 2.1; 1.8 | **1.27; 1.30** |
| Misaligned writes a second; p99, ms | 107,000; 30 | 124,000; 20 | 179,000; 6.0 |
| Device reads a write, until destaged | 0.61 | 0.61 | 0.00 |
| Device bytes for each, until destaged; until settled | 5.6; 9.3 | 5.6; 9.3 | 2.2; 5.9 |

Pieces do nothing for this load, so the first two columns show the noise.

The other two storms ran on a busy machine, where only bytes count. Completed, and then pieced and patched:

| | Sent | Device, in the storm | With settling |
|---|---|---|---|
| Unordered, 150 desktops | 2.4, 2.2 | 2.8, 2.6 | 4.9, 4.7 |
| Recorded, 20 desktops | 0.55, 0.56 | 1.4, 1.0 | 2.6, 2.3 |

The recorded storm has no partial writes, so its differences are chance.

## Left open

- A misaligned guest that rewrites its own data still pays for completion. The ratio of 1.3 is for first writes.
- With the mask in the map, a write to the same sectors could replace a patch without reading it.
- A patch settles as a whole block, so misaligned writes end as 5.9 device bytes, against 4.1.
- What a second place costs a cold read was not measured by itself.

## Completing the rest cheaply

This came first, when every partial block was completed.

Each such block was an ordinary read: a lookup, a request on the lane of the guests' small reads, and a
copy into the host's cache, where it was obsolete at once for that disk.

Now a batch goes through its partial blocks 256 at a time. Neighbours are one lookup and one read. What the
cache lacks is asked for with the prefetcher's request, which takes 96 places, on the lane of long reads, and
is not cached. Anything that fails there falls back to an ordinary read, so hedging, mending and the errors
are written once.

32 clones at depth 16 for 4 s, on an idle 32-core virtual machine. One run each. CPU is that of all servers
until everything is destaged.

| | A request each: writes/s | CPU, µs | Together (36962a6): writes/s | CPU, µs |
|---|---|---|---|---|
| Aligned | 111,700 | 58 | 112,200 | 56 |
| Misaligned | 63,200 | 162 | 76,100 | 101 |
| Under 4 KiB | 110,200 | 117 | 106,700 | 83 |

Writes under 4 KiB had seemed to meet the target, at 69 µs. That count stopped with the client, and left out
the destage of whatever was still in the logs.
