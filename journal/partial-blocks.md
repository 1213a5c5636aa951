# Completing partial blocks

A write that covers part of a block reads nothing before it is acknowledged. Destage reads what lies under
it. Misaligned 4 KiB writes cost 2.5 times the CPU of aligned ones, against a target of 1.3.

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

## Why not 1.3

A misaligned write puts two blocks in each pool instead of one, and reads two first. That is 8 KiB read
and 24 KiB written, against 16 KiB written: twice the bytes, by arithmetic. The profile that is left is
flat, and led by copies, checksums and wake-ups. Storing sectors in the pool would avoid the read and the
second block, but it changes the formats of segments and maps, and makes later reads fetch from two places.
It was not built.
