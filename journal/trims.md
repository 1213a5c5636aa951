# Trims in a full pool

## The problem

0.2.0 let every zeroing pass the pool's line, and some then left a disk that could never destage. The
[first cure](credit-controller.md#zeroing-parts-of-blocks) refused any zeroing of a part of a block, and small ones after about
85,000. So the one command that frees space failed just when it was needed, and QEMU pauses a guest on ENOSPC.

## What a zeroing costs

The first cure judged a zeroing by its shape. Its cost depends on what lies under it.

| Under it | Whole blocks | A part of a block |
|---|---|---|
| Nothing | Nothing need be stored. On a clone it was given a map entry all the same | Nothing |
| The disk's own data | Frees 4 KiB each | Stores a block and kills one: nothing, once the cleaner has run |
| Data that a snapshot keeps | A map entry, for good | A block, for good |

Only the last row is new information, and no finite pool can take every such trim of 2,000 clones and read them all back as
zeros. So one of four things must give there.

| Option | Verdict |
|---|---|
| Acknowledge it and store it anyway | That is 0.2.0's wedge |
| Acknowledge a `TRIM` and ignore it, as NBD allows | No: ours are documented to read as zeros, so it would be a wrong answer. `WRITE_ZEROES` would still need another way |
| Wait | No: for ever, with no word of why |
| ENOSPC, after a reserve | Chosen, for that row only |

A mask of zeroed sectors in the map would make that row's parts cost bytes too. It changes the map's format and every look-up, and
was not built.

## What was built

Writes stop a reserve earlier: 1/64 of each pool and up to 2 MiB. That is capacity which writes have lost. While writes pass, a
zeroing costs nothing more than before. Once they do not, it first looks at the tail and the maps.

- Over a hole it is answered with no record, under the lease, as a read would be.
- Trims of shared data may use half the reserve, so they cannot shut out the others.
- Parts of a disk's own blocks may use all of it, and then wait. A disk that waits destages at once, since the cleaner cannot see what is in the log.

The reserve is shared out like the room for writes, from the view. So it counts what maps really take and not 64 bytes for each
record, and one busy host of 400 can use all of it in turns.

The wait must end. The cleaner left segments alone that were 97% live, so thinly spread trims could have made 3% of garbage
that nobody collects, which is four times the half reserve. A reserve of 1/16 would have covered that. Instead the cleaner
goes to 99.3%, and scans at once, while the second half is in use. It then copies up to 140 blocks for each that it frees, at a time when no guest can write.

A rebuild may fill the pool past the reserve. The old allowance of half the margin stays for that case, for records that store no block.

## Measured

Real processes, three pools of 256 MiB filled to ENOSPC by one disk, on a busy machine, one run: 3,000 trims of 512 bytes, spread evenly, all
succeeded and read back as zeros, and the disk was detached and removed. All of that took under 15 s. They store 12 MiB, and the reserve is 9.

The flood that had wedged four clones, on full pools of 64 MiB: 3.76 million trims of every other block in 25 s, of which about 29,000 were over the
image and the rest over holes. None was refused, and all four disks detached.

## A mistake

A long trim in a full pool is three records: its whole blocks, and then its ends. I first gave the ends no position in their request. So if the
disk migrated between them the source got EPERM, which says that nothing changed, for a trim that was mostly done (seed 3021010). Its connection
now closes, as for a long write.
