# A node's pool

[docs/dev/formats/pool.md](../docs/dev/formats/pool.md) has the format. The choices in the first three
sections rest on arithmetic; only the one chosen was built.

## Where checksums go

A random 4 KiB read should be one request to the device, checksum included.

| Place | Cost |
|---|---|
| In memory | 12 bytes a block: 3 GiB for each TiB |
| In a table at the end of the segment | A second read, or a second cache |
| Before each block, unaligned (chosen) | The one read is 8 KiB; a segment takes one block more |

That extra block would double every map delta, most of which are one block. So such a segment keeps
its seal in its index entry, in the place of the three runs that it cannot need.

## The index

Rewriting a page of entries in place is unsafe here. A power failure on all machines may tear the
page on both of a segment's nodes, and so lose a segment that was committed long ago. A journal with
checkpoints avoids that, but needs compaction, and space just when the pool is full. Two homes for
each page need neither. With a checksum and a serial on each entry, rather than on the page, the
older home also stands in for a flipped bit in the newer.

Opening a pool of 250,000 segments took 211 ms (`pool_bench restart`). The index stays in memory, at
about 100 bytes a segment (arithmetic).

## Two syncs for a segment

Writing data and entry together would need one sync, and a recovery that reads recent segments to see
which are whole. With two steps, each sync serves the data of some segments and the entries of
others, so a busy node syncs no more often. It costs a destage 10 ms, which no guest waits for. One
thread stored about 3,000 small segments a second with 64 in flight, a rate set by that wait.

## Sharing a device with the log

The log's sync latency is the guests' write latency, and a sync waits for whatever the pool wrote
before it. A variant of `pool_bench beside-log` switched between settings every 200 ms, twelve times
round, to cancel drift. It wrote 2 MiB segments at 200 MiB/s beside a log of 128 KiB durable writes.
Figures are the log's latency in ms, weighted by time, as a write that arrives at random would see it.

The disk was shared with other running clusters (load average 42 to 54), so much that in some rows
the log did better beside the pool than alone, and p99 was noise. One run for each kind of space:

| Pool writes | New space: p50, p90 | Used space: p50, p90 |
|---|---|---|
| None | 1.13, 4.54 | 1.01, 4.74 |
| A whole segment at once | 3.93, 9.73 | 2.34, 6.46 |
| 256 KiB, two in flight (8213b1c) | 1.86, 4.93 | 1.39, 4.54 |
| 256 KiB, one in flight | 1.57, 5.31 | 0.81, 3.33 |
| 64 KiB, one in flight | 0.98, 4.22 | 0.65, 2.78 |
| 256 KiB, one in flight, spaced to 300 MiB/s | 1.10, 4.35 | 0.71, 2.14 |
| 256 KiB, two in flight, each durable | 1.01, 3.90 | 0.93, 3.36 |
| 256 KiB, two in flight, syncs not spaced | 1.38, 4.93 | 0.93, 3.71 |
| 256 KiB, two in flight, syncs 50 ms apart | 1.20, 4.41 | 1.18, 6.91 |

What holds in both runs: whole segments are clearly worst, and spaced pieces are about as good as
tiny ones, with a quarter of the requests. So pieces now go out at 256 MiB/s, or fast enough to clear
the backlog in 15 ms if that is faster, which leaves imports their bandwidth. The guess that fewer
syncs would help the log found no support. This ext4 has no journal, so the run says little about
what preferring used space saves on one that has.

A later run on new space, at a load average of 24, agreed at the median: 0.28 ms alone, 1.97 beside
whole segments, 0.50 beside two pieces in flight and 0.48 beside spaced ones. At p75 the last two
were 1.81 and 0.98, but the log alone had 3.74, so the gain from spacing is likely and not proved.
Pieces of 64 KiB did best of all in that run (0.38 and 0.54), and are the next thing to try.

Three alternating pairs of storms (240 desktops) with and without the spacing settled nothing: at
load averages of 35 to 80, write p99 ranged from 58 to 1,163 ms, and the client's own lag from 7 to
51 ms.

### Pacing by the log

Clearing a backlog in 15 ms is no pacing at all in a storm, where a node's segments arrive in lumps of
megabytes: a block trace showed every log write queued behind pieces of 256 to 380 KiB.

| Tried, at 900 desktops | Result |
|---|---|
| A fixed 200 ms to clear the backlog, one piece of 128 KiB in flight | The log's median write fell from 1.45 to 1.16 ms, but segments waited 0.6 s on average and write p99 rose. Each piece needs a turn of a loop that is busy with reads |
| The larger of the log's and the pool's average speed, plus the backlog in 300 ms (kept) | Write p99 8.6 ms, against 9.9 with 15 ms |
| That, with pieces of 64 KiB | 8.7 ms |
| That, with pieces of 256 KiB and syncs 30 ms apart (kept, at 25 ms) | 7.4 ms |

Each is one run of 10 s; the first was on a busy machine, and the others on a quiet one, with pieces of
128 KiB unless stated. The differences are within the machine's drift, so they only suggest that
fewer requests matter more than smaller ones. I had expected the opposite.

Pacing by averages would make a lone import take seconds to reach its speed. So it applies only while
the log takes more than 4 MiB/s of small records, which the log's thread tells the pool's through one
counter.
