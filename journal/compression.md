# Segments: plain, or compressed with LZ4

Disk data is said to compress about 2:1, and the pool is most of a site's storage. But a guest reads
4 KiB at random, so a segment cannot be compressed as a whole.

## What was built

Commit 1631a5c. A node compresses each block of a segment alone, on a worker thread, and stores a table
of offsets in front. It keeps the result if that saves an eighth. Seals stay those of the plain data, so
they check the table and the decompression too, and hosts notice nothing. The node holds up to 16,384
tables in memory, so only a segment's first read takes two requests to the device. 200 simulator seeds
passed, 190 of them reading compressed segments.

Compressing on the host would do the work once for both copies, and save network. It changes the wire
format, repair and the cleaner as well, and was not built.

## Measurements

Three nodes, two copies, node caches of 16 MiB. Each image was imported, read 10,000 times at random,
4 KiB at a time, exported and compared. "Files" is an ext4 image with 980 MiB of programs, libraries,
headers and Python from `/usr`; "random" is 1 GiB. Medians of three alternating runs. The machine was
overloaded (load 60 to 100 on 32 cores), so bytes are exact, CPU is good to about a fifth, and the
cost of a random read varied by up to twice.

| | Files, plain | Files, LZ4 | Random, plain | Random, LZ4 |
|---|---|---|---|---|
| Pool space, both copies, MiB | 1,964 | 1,141 | 2,054 | 2,054 |
| Written to devices, logs included, MiB | 4,126 | 3,293 | 4,326 | 4,398 |
| Nodes' CPU for the import, s | 4.7 | 9.4 | 5.4 | 6.0 |
| Nodes' CPU for the export, s | 1.0 | 1.6 | 1.1 | 1.0 |
| Random read, p50, ms | 0.31 | 0.31 | 0.38 | 0.35 |
| Nodes' CPU for each, µs | 136 | 145 | 158 | 133 |
| Bytes read from the device for each | 7,352 | 6,209 | 8,254 | 8,265 |

## The choice: plain

Neither side wins everything. LZ4 saves 42% of the pool on real files, and a random read is no slower.
It saves only 20% of device writes, since the log stays plain, and doubles the nodes' CPU for them.

By arithmetic that is 19 µs more for each 4 KiB that a guest writes. The target for a whole write is
48 µs, which we already miss, and at a site's 350,000 writes a second it would be 7 cores. Clones share
their images, so the saving applies only to 30 images and the desktops' own writes. CPU is what limits
the storm, and so segments stay plain.

A site that is short of space should revisit this, by compressing in the cleaner, when data has gone
cold. The commit would need more for that: a scrub trusts a table that is in memory, and placement and
the pool's guard reckon in plain blocks.

## On the host, for the network and the log

Commit 23cdf4f compresses each record once, on its host; its parent is the plain side. The record's checksum stays that of the guest's
bytes, so a node unpacks to check it, and references need nothing new but a place within a packed record. Settling unpacks, so the
pool stays plain, for the reasons above.

120 recorded boots at a6c2160, with packing switched off for the second row. One run each.

| | Write p50 / p99, ms | Hosts' and nodes' CPU for a request, µs | Sent for each byte written | Drive bytes for each: in the storm, in all |
|---|---|---|---|---|
| LZ4 | 1.3 / 5.2 | 89, 40 | 0.57 | 1.6, 2.2 |
| Plain | 1.3 / 4.5 | 82, 40 | 2.0 | 3.2, 3.7 |

On one machine it buys no latency, and costs hosts a little. It is kept because on real machines the network gives out first, and
because a log then holds twice the storm. The aim of 1.0 on the drives is missed: at this load a batch is a record or two, and is padded to 4 KiB.
On the synthetic storm, which does not compress, LZ4 was 1.0% of the hosts' profile.

Tests that filled logs with one repeated byte stopped filling them.
