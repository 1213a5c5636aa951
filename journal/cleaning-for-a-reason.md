# Cleaning for a reason

All figures are single runs on a machine that other work loaded to three times its cores, with files in memory. The new program was built with `-O1`,
and the old ones optimised. Trust the ratios of bytes more than the times.

## With room to spare

An idle pool moved every segment that was an eighth dead, and so copied up to seven blocks to free one that nobody needed. A large pool counted as idle under
any load, since the threshold grew with the live data.

Now an idle pool freely empties only segments that are at most 40% live. By arithmetic, that is about what victims hold anyway when uniform overwrites keep garbage at half of the
live data. Fuller ones are paid from a budget: an eighth of what guests write, and 64 MiB at the start, so that a small pool still gets tidy. Idle is at most 1 MiB/s for each drive.

Four desktops of 256 MiB overwrote 2% a day for 60 days, and kept seven snapshots. Bytes for each that they wrote, from day 9:

| | Copied | Written to pools | Raw bytes for each live one, at the end |
|---|---|---|---|
| 0.8.0 | 5.2 | 12.6 | 2.35 |
| The budget | 2.5 | 7.1 | 2.48 |
| **and merges earn nothing** | 0.5 | 3.1 | 2.99 |

The middle row copied exactly 64 MiB a day. After a merge, the absorbed layer's segments were new to the child's account, and so passed for guests' writes. Each `snapshot rm` had always made the
pool look busy, and now it also filled the budget. The last row includes 28 days in which garbage was still growing to its bound. Its last 23 days copied **0.9**.

The price is space: two copies, the snapshots, and garbage near half of the live data. The idle threshold of a large pool has a unit test, but no measurement. The stand-in for
a large pool edited a record in etcd, and records now have checksums.

## Nodes copy

With nightly snapshots all garbage is in frozen layers, so all cleaning went through a manager's one thread. Now a node lists a victim's tags, the manager looks them up, and a node copies the live blocks.

- Listing tags from a segment's table alone would spare a read. But only a block's seal shows that its tag is right, and a wrong tag would make a live block look dead. So the node reads the blocks too.
- Walking the map for a victim's blocks needs no tags, but costs as much as the map is large, for each order.
- Each target could pull the blocks itself, and nodes would need no right to write to each other. But hosts must push what they pack again, and one call for both is less code.

An existing test caught a mistake: a node read through short gaps between live blocks, so a dead block with no good copy failed the order. It now halves such a read.

In `bench/cleaning_cost.py` the manager received 5.7 bytes for each one written in 0.6.0, which copied 4.9. It now receives 0.027, while 0.15 are copied. Until an upgrade is complete, managers still copy.

Since the tags come first, a whole order is sorted before anything is read: boot blocks in the order of the boot list, then the rest. An owner holds only a segment's worth, and writes whichever of the two kinds it has more of.
I did not measure what that gains a boot.

## A pool that is 80% full

fio overwrote twelve disks, each with 32 writes in flight, in three pools of 2 GiB. `millpond slow` put 74% of the waiting under `room`. A trace showed why. The slack swung between -5 and 35 MiB,
since the cleaner kept 2.5 s of inflow free, and borrowed up to 48 MiB for its own orders. And each host spent its part at once.

| Each row adds to the one before, but for the one in brackets | Writes/s | p99, ms | Longest, ms | A light disk's longest |
|---|---|---|---|---|
| 0.8.0 | 5,370 | 1,300 | 3,975 | 2,455 |
| Hosts make what is left last 0.5 s | 6,302 | 810 | 1,144 | |
| (6 s of inflow kept free) | 6,001 | 902 | 1,357 | |
| In the last eighth, hosts make their part last up to 6 s | 4,388 | 600 | 934 | |
| 8 s kept free, and disks take turns | 4,798 | 363 | 535 | 20 |
| **The cleaner hurries while guests are paced** | 5,177 | 325 | 397 | 20 |

The runs lasted 25 to 40 s, and began with no garbage, so shorter ones look faster. The last row mends a wrong guess of mine. With more headroom I expected the cleaner to work flat out, but guests slowed down
to match it. It then saw a shortfall of 1 MiB, and ran one order at a time.

**The target of 100 ms is met for the light disk, and missed for the others.** 384 writes in flight at 5,200 a second wait 74 ms on average, so only a faster cleaner can help them. An order of 14 MiB takes 0.5 s,
I think because links and drives pace a lone segment. A host's memory allows two or three at once.

So I also had owners send their orders' blocks through the nodes, four segments at a time. That gave 5,125 writes a second and 509 ms, against the 4,798 and 535 above. But the cleaner was then not hurrying, so the
trial says little. I did not keep it, since hosts would need a grant to command nodes. It is the next thing to try.

## The soak

The first run's metadata grew from 35 to 48 KiB in 130 days. Receipts and usage figures, which expire by the clock, were much of that. They are now plotted apart, with the audit log. Medians of the third and the last 50 days:

| | | |
|---|---|---|
| Host, node and manager, MiB | 187, 160, 48.7 | 188, 164, 50.2 |
| Other metadata, KiB | 36.0 | 36.1 |
| Segments | 624 | 633 |
| Pool, MiB | 940 | 950 |
| The morning's p99, ms | 4.1 | 4.1 |

The manager went from 35 to 52 MiB, and had not quite stopped. Its caches of pages may take far more than that, and the one on the thread that writes maps does not forget deleted pages. I did not check that this is the cause.
