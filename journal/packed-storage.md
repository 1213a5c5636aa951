# Packed blocks beneath the hosts

Hosts [pack](../docs/dev/formats/piece.md) each block, so logs, pools, shards, repair and the cleaner had to carry blocks of 1 to 4,224 bytes with no key.
All of them had taken 4,096 for granted. Figures here are from a shared machine.

## A block that does not compress

It is 4,128 bytes, so end to end it straddles two blocks of the device. The design kept it to one aligned read, by moving its excess into the table, at about 48 bytes a slot, read by page.
I did not build that form. I counted what each would read for the eleven recorded boots, with cold caches and an image in which nothing compresses:

| | End to end, 16 bytes a slot | Excess in the table |
|---|---|---|
| Reads of data | 81,270 | 81,270 |
| Reads of tables | 3,522 | 21,856 |
| Blocks read in all | 1,348,245 | 1,265,683 |

And I timed random reads of both sizes, aligned to 4 KiB, with fio on this machine's virtual disk, three times each:

| | 4 KiB | 8 KiB |
|---|---|---|
| Median, one at a time | 48 to 55 µs | 50 to 56 µs |
| Reads a second, 32 at a time | 67,000 to 83,000 | 73,000 to 78,000 |

So end to end reads 6.5% more bytes in 18% fewer requests, in the other form's best case. Its tables take a third of the memory, and a read needs no copy to join its parts. I kept it.
A drive whose 8 KiB reads cost twice as much would change the answer for uncached random reads of such data. I had none to try.

One cost stays: the first read of a segment needs its table before it knows where the data is. The plain form read both at once.

The table has where each slot ends, and not its size. A wrong size would move every later slot, and a wrong end costs two. It is not padded to a block, since most destages are small.

## Small decisions

- **The wire.** A plain run is told by its length, as before. Two packed blocks can be as long as two plain ones, and one can be as short as a boot id. So the packed form is always odd in length.
- **Versions rise late.** Earlier releases raised a log's and a pool's version when they opened it. Now each rises just before the first thing that needs it, so a node of an unfinished upgrade has nothing that the old program refuses.
- **A start cannot work out a packed segment's size** from its number of blocks, which is how it knew that no index entry was missing. The last entry now has a bit.
- **References carry a checksum of all the seals.** I added it as a cheap precaution. In the first test it caught my own bug: the encoder dropped a slot's second record, and the node would have sealed half a block as good.
- **Shards' caches** keep packed blocks end to end, with two slots for each block of memory. That costs data which does not compress about 6% of the cache.

## Room

A map does not know its blocks' sizes, and the cleaner reads no table to choose victims. So it takes a segment's live blocks to be of its average size. That only ranks victims.
Whatever takes room (an order's size, leeway, splits) uses the most that they can be: a whole block each, up to the segment's size.

With live data still counted in whole blocks, a pool that compresses fourfold showed no garbage at all, and was never cleaned while busy. A test holds that.

## Conversion

The cleaner cannot say how much is plain, since each manager scans only its own layers, and a plain segment may be pages of a map. The nodes say it instead, and the cleaner searches only while they report some.

512 MiB of this machine's libraries and headers, stored by 0.7.0, took 1,023 MiB. Eighteen seconds after this version started, they took 577 MiB (1.13 for each byte), and every node was wiped. The first nine of those passed before the pool counted as idle.

For the old bytes in free space:

| Option | |
|---|---|
| Wipe each plain segment as it is freed | Misses what was freed before the upgrade, and whatever a crash interrupts |
| Discard free space | A device may still give the old bytes |
| One pass over all free space, after the last plain segment, and a mark in the superblock | Kept. It reads first, so holes stay holes |

For the log I first meant to zero free chunks in place. But a start takes a missing generation above the floor for damage, and the writer may open the chunk meanwhile. Closing a chunk already writes all of it,
safely, so an idle log just opens and closes the chunks that were plain. Their summaries say which those are, so nothing new is stored.

One simulated cluster in five now starts plain, upgrades amid its faults, and must end wiped. None of those failed in the first 500 seeds.
A later one did: on three logs, a quiet disk's 56-byte record of zeros kept in use a chunk whose plain records had long been released.
The disk's first destage, after 105 s, had left it for the next, up to two minutes later. So an idle log now copies such records forward,
one chunk at a time. It leaves a chunk that has a live plain record, since the copy would only be one more to wipe.

The new tasks shifted the simulator's schedule, and a test of trims failed. Its writes were meant to be stuck in the logs, and with 1 seed in 12 they all found room. It now writes until some are stuck.
