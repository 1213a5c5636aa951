# One log write in flight, or several

The design's rule was one write in flight, so that only the last batch can be torn. Commit ce19daa is
the last with that rule, and d5c8a8c replaces it. Overlapping is kept.

## The problem

At 900 desktops a guest's write took 4.6 ms at the median inside the host, while a log's write took
1.45 ms. A record waits out the batch in flight and then its own. Slow batches collect more records,
the slower of two nodes decides, and a disk's writes are answered in order. Together that came to about
three log writes.

A block trace showed why a log write is slow here when the idle device takes 0.26 ms. With no FUA it is
a write and then a flush, often with an inode's write between, and each of them queues behind the pools.

## The rule that replaces it

Each header says how many bytes before it were not yet known to be durable. A bad batch is damage if
some header vouches for it, and torn otherwise. Old logs have zero in that field, which is just the old
rule, so the format's version stays. Batches are answered in order, and never overlap across chunks.

Two cases needed more.

- **A good batch after a torn one.** Dropping it would leave a valid header beyond the head, for a later
  start to find. Keeping it leaves a hole, which the next batch would vouch for, and the start after
  that would call damage. So the good batch is kept, and the hole becomes an empty batch.
- **A chunk whose first batch was lost and whose second landed.** Its ends still show an old generation,
  so a start would write over it and could later meet the stale second batch, with more listings before
  it than the summary has room for. I found this by reasoning and not by a test. A start now searches
  the chunk that is named as next.

The test that cuts the power 1,500 times must now reach both a covered hole and batches that land out
of order. It fails if the field is always zero, or if holes are not covered.

The price is that rot in up to eight last batches, and not one, can pass for a torn write.

## Measurements

900 desktops for 10 s on 32 cores, one run in each cell. The hypervisor's load is given as the cores that
it stole, since p99 follows that as much as anything.

| In flight, gap | Images that booted before: write p50, p99, in ms | Stolen |
|---|---|---|
| 1 | 2.46, 8.1; 3.10, 11.0 | 3.0, 3.0 |
| 4, 0.3 ms | 1.61, 7.9; 2.08, 6.7; 1.68, 5.4 | 0.5, 2.5, 1.2 |
| 12, 0.3 ms | 1.60, 5.2; 2.08, 557 | 0.9, 1.6 |
| 12, 0.15 ms | 1.87, 6.5 | 1.9 |
| 8, 0.5 ms | 1.46, 4.2 | 0.2 |

In the run with 557 ms, snapshots stalled too, so the device probably did. The runs with one in flight
had the most stolen, which flatters the others. A fairer set, with new images and at most 0.4 stolen, gave
1.58 and 6.0 with one, 1.57 and 5.8 with three, and 1.49 and 5.1 with six. On pools that had never been
written, where the device is slower, one gave 2.65 and 13.7, and three gave 2.08 and 8.6.

So the gain is small when the device is quick and large when it is slow, which is when p99 is made. It
costs the log's threads about 15% more CPU, and the device up to 1.7 times the write requests. Eight and
0.4 ms lie between the best rows. A device that answers within the gap still has one write at a time.
