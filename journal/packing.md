# Packing each block once, on its host

## The problem

Pools kept every block at full size and in the clear: `grep` found a removed disk's text. Logs held whole records under LZ4, so a node unpacked each record to check it,
and again to settle it or to serve a read. Real files shrink about twice, block by block.

This entry is the host's side. [packed-storage.md](packed-storage.md) has the nodes', [keys.md](keys.md) the keys, [packed-cache.md](packed-cache.md) the cache file, and
[keys-reviewed.md](keys-reviewed.md) the review. The codec came at d736a212, and hosts began to use it at 33e3070b.

## What a stored block is

A slot has a tag and some bytes. Exactly 4,096 means plain, and any other size means pieces, which describe themselves. So there is no flag to keep in step: a segment can mix map pages,
old blocks and packed ones, and the cleaner moves them all alike. One piece is never 4,096 bytes, since a body is compressed only if that saves a sixteenth. Two pieces can add up to it,
and the destage then packs that block anew. A test builds such a pair.

The plan had the tags and nonces in the segment's table, and a slot's description beside them. Putting all of it in the piece left the nodes with one notion, a length.

## The cipher

The plan was AES-GCM, with the rule that a nonce never repeats: not after a restore or a takeover, nor in a machine resumed from a snapshot. No counter survives that. Random nonces do not
either: the loop's random numbers are buffered, and the kernel's own are drawn again after a resume only if the hypervisor tells it. Random nonces also limit a key to about 2^32 messages, which is
twelve hours of a disk at 100,000 writes a second.

µs to encrypt 4 KiB with a 256-bit key, setting the key each time, on one core of a busy AMD EPYC, in one run:

| Library and mode | µs | |
|---|---|---|
| OpenSSL 3.0, GCM | 1.32 | Needs the rule |
| libgcrypt 1.10, GCM | 1.08 | Needs the rule |
| libgcrypt, OCB | 0.50 | Needs the rule |
| Intel's ipsec-mb 1.3, GCM | 0.40 | Needs the rule, and x86 |
| libgcrypt, GCM-SIV | 1.33 | A repeated nonce shows only that two messages were equal |

GCM-SIV costs what the library that we already had does, and deletes the rule. The nonce is the block's number, and is not stored. What leaks is that one disk had the same bytes at one place twice, as
with XTS. Packing became a pure function, which paid twice more: the simulator stays deterministic, and a test can compute what a drive must hold. The price is about 0.9 µs a pass against the fastest GCM, and a write makes two passes.
The faster ciphers were timed only by themselves, and never built into the product.

## Which key

The plan had a key for each layer. But a write is packed before a snapshot's cut decides its layer, each snapshot would need a manager for a new key, and merging nightly snapshots would add a key a day to a
layer's list for ever. So the key is the disk's. A layer lists the keys of its pieces, which are as many as its ancestors among disks, and a host fetches a chain's keys when it loads the chain.
What that gives away: a host that serves a clone has the key of later snapshots of the same image.

A disk packs if its host has its key, and there is no other state. My first version waited at opening until the cluster's level was known. With one manager of two down since a restart the level stays unknown, and
`test_stray_manager` hung. Managers now vouch for the level once a keystore exists, and the review found one more way for a new cluster to write plain blocks.

## Compression

20,000 blocks drawn from `/usr` by size, each by itself, on the same busy machine. Raw bytes count two copies and a header:

| | Compress, µs | Decompress, µs | Raw bytes for each |
|---|---|---|---|
| LZ4 | 8.2 | 1.5 | 1.10 |
| zstd -1 | 13.3 | 4.0 | 0.98 |
| zstd 1 | 18.9 | 6.8 | 0.86 |
| zstd 3 | 21.8 | 6.6 | 0.85 |

Guests get LZ4, and imports zstd 1. LZ4 gives up on a random block in 1.1 µs, so nothing guesses beforehand. `packing_bench` has the whole steps: to pack and check a random block takes 4.8 µs, and
to unpack it 1.4. For those files it was 15 to 17 and 2.5 to 3.4 with LZ4, and 35 to 46 and 11 to 12 with zstd.

## Where the work is done

- **The tail holds only pieces.** Keeping the guest's bytes too would double its memory. Keeping only those would mean packing again for a node that lacks the record. So a read of the tail unpacks, and
  so does the destage, for the blocks that it offers to the cache.
- **Writes of 64 KiB or more are packed on workers**, a record to each, and reads of 24 blocks or more unpacked there. A short write can now be numbered before a long one that came first. NBD promises no order between requests in flight.
  A write whose client leaves meanwhile is packed on the loop, so that it still lands.
- **A write is packed after its limits and credits, and before it takes room.** I first packed on arrival. A write that was held back then cost CPU early, and the tests that flip a bit in a waiting write had nothing left to flip.

## What it costs and gains

[performance-0.9.md](performance-0.9.md#packing-and-several-loops) has the runs beside 0.6.0. Data that does not compress pays and gains nothing: hosts take about a fifth more CPU in the synthetic storm.
Recorded boots gain on drives and links, and in the p99 of writes. But their hosts take 1.8 times the CPU, and the slowest desktops wait a fifth longer. I had expected a fifth more CPU there too.
It is not profiled. My guess is that each cold host unpacks every image's whole boot set, on workers.

Not built: packing on the nodes, for comparison. It would leave keys on every node, and pack twice. Nor is TLS spared the pieces, so between machines they are encrypted twice. The cost on capped, encrypted links was not measured.

## What broke

- A patch made only of a zeroing has no record to name. The destage took it for logged, and stored an empty slot, which stopped the host. The property test had no patches; three suites and the stored clusters caught it.
- About thirty tests found a block by searching a drive for the guest's bytes. They now search for its piece. The simulator's judge of durability looks for pieces' MACs, and still knows no format of the log or the pool.
- A sector no longer takes a block in the pool, so two tests of a full pool never filled it. They now write over a snapshot, where it still does.

## Seeds that are not explained

At c22335bf, seed 180 ended `degraded`: its pool was so full that no further node might stop, though a rebuild would have fitted. That is what health means, and the judge excuses it only if the rebuild would not fit.
Later changes moved the seed, and the judge is unchanged.

At 32d10193, seed 1777 had `snapshot rm` fail with "revision 195 is not kept". The count of its clones was the one step that I found with no retry, and it has one now. That is not proved to be the cause:
the test that I wrote, which compacts at each moment of a removal, passes without the retry too.
