# Cold data in zstd

**The problem.** Guests' blocks stayed in LZ4 for life, so with two copies a byte of real files took 1.22 bytes of the pool. Nine tenths of a persistent desktop's bytes are over two days old.

## The level

4,000 blocks drawn from `/usr` by size, each by itself, on one core. Raw bytes count two copies, a header and a slot of the table.

| | Raw bytes | Compress, µs | Decompress, µs |
|---|---|---|---|
| LZ4 | 1.208 | | |
| zstd 1, as imports have | 0.998 | 16 | 6.8 |
| 6 | 0.965 | 49 | 6.2 |
| 11 | 0.963 | 159 | 5.9 |
| **12** | 0.946 | 201 | 6.8 |
| 19 | 0.940 | 728 | 5.9 |
| Matches of 3 bytes, with a shallow search | 0.955 | 146 | 7.3 |

With a tenth still in LZ4, by arithmetic, level 1 leaves 1.02, level 6 0.99 and level 12 0.97. Level 12 it is: 12,000 desktops that each keep 400 MB a day need about three cores, at night.

On real processes (`bench/cold_data.py`, one run) 512 MiB of such files took 1.207 raw bytes each when fresh, and **0.945** once cold. All processes together spent a second of CPU on 12 MiB, on a machine that was overloaded.

## Knowing what has been done

| Option | Verdict |
|---|---|
| Cold groups, as erasure coding would need | Not built. A second kind of group doubles their number, and reaches placement, repair and the reckoning of room, all to hold one bit |
| A bit in the nodes' index, worked out from the pieces | Not built. It changes the listings that 0.8.4 reads, and boot blocks in LZ4 would look undone for ever |
| A cursor in the layer's record | Not built. Merges would need a cursor for each absorbed layer, and the new segments would come due again |
| **The top bit of the segment's counter** | It passes through maps, listings, repair and merges with no code. Only floors must ignore it |

I first missed that a map stores each column in as many bits as its spread needs, so the bit would have widened every counter of a page to 32. Leaves keep it in a column that they did not use.

Ordinary cleaning keeps marked victims in orders of their own, and marks their survivors. Otherwise each byte that it moved would be written once more, two days later.

## Knowing the age

Each manager notes every layer's floors once a day, in memory, and keeps three such notes. Putting them in the layers' records would survive a restart, for 84,000 commits a day and a new field that hosts must not forge.
A restart only delays the saving by two days.

## What is kept

- **The key.** Each piece is encrypted again under the key and nonce that it had, which GCM-SIV allows. So a layer's list of keys, the erasure of tenants and the replacement of the master key need no new case.
- **Images.** Hosts' cache files know blocks by their segments. Moving an image two days after its release would make a cold morning.
- **Boot blocks, in LZ4.** By arithmetic zstd would add 0.1 s of CPU to a boot that reads 75 MiB of its own, which is a fifth of what its host spends on it. That was not run.
  With them left alone, [recompressed desktops](old-morning.md#measured-again-on-cores-of-its-own) waited 1.03 times as long as fresh clones. A block that joins the boot list later stays in zstd.
- **What does not compress** is told by its segment's size, and is never read.

## The soak

`bench/soak.py --compressible`, once each. Every byte was right, and every figure levelled off but the manager's memory. Hosts had credentials, so the manager recompressed the snapshots.

| The manager's MiB | Day 20 | Third quarter | Last |
|---|---|---|---|
| At first | 89 | 116 | 149 |
| Two orders at a time, and workers keep nothing | 57 | 82 | 90 |
| And the map writer's cache drops deleted pages | 56 | 81 | 90 |

So that cache was a wrong guess. What still adds about 0.15 MiB a day was not found, and the soak's limit of a tenth is missed.
All runs also had one step of about 30 MiB, ten minutes after the start. That is when etcd's members are first compared, which I did not prove to be the cause. [Both were found later](overwrites-at-the-limit.md#the-managers-memory-in-the-soak).
