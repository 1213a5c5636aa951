# How fast a repair goes

**The problem.** A drive copied at 48 MiB/s whenever it had guests, whatever it could have done. Twenty drives rebuilt one at 277 MiB/s, so 6 TB took 5.7 hours.

That figure had a second cause, which was already gone. Its pools of 1 TiB held 600 MiB each, so no group reached its limit, and two drives took nearly all.
0.8.0 still gives 160 MiB/s there. A pool that is half full has 64 groups to a drive, and all 19 others take a part. `bench/rebuild_rate.py` measures that.

## Options

| Option | Verdict |
|---|---|
| A higher fixed speed | Not built. It is wrong for either NVMe or a full link |
| Managers set a speed from hosts' p99 | Not built. Hosts report once a second, and the p99 does not say which repair raised it |
| Each drive watches its own guests' waits | Not built. It sees neither the links nor its sources, and two sources serve 19 takers |
| Each taker pings the drives that it copies between, and follows the delay | Built: db98e5bc |

A ping crosses the same links as a guest's read and waits for the same drive. It is late above twice its best time and 0.5 ms. The speed rises by half until the first late one,
then by 3% for each good one, and falls by a quarter for each late one. It never goes under the old speeds, so on a network that is never calm nothing changes.

## Measured

Three runs each, in turn, on a quiet machine of 32 cores, with pools of 4 GiB in memory. Guests' p99 before the loss was 0.9 to 1.1 ms.

| | Before (db4789c0) | After |
|---|---|---|
| MiB/s | 693, 785, 785 | 1,025, 1,441, 1,351 |
| Guests' read p99, ms | 4.5, 1.7, 1.6 | 3.6, 1.8, 1.8 |
| Their write p99 | 4.0, 1.5, 1.4 | 3.6, 1.6, 1.6 |

The target of 1,536 MiB/s is missed by an eighth, and twice the p99 in the first run of each. A rebuild of 1.5 s includes its slow start. With one host to a drive the lost drive has only two partners,
and each sends 700 MiB/s from one thread, which is the likely limit. That was not profiled, and neither was growth with the number of drives.

On ten cores that guests already half filled, 0.8.0 gave 626 MiB/s and this 846, and both tripled the p99 or worse.
In [the site's storm](scale-runs.md) pings were often late, and 36 drives rebuilt 366 MiB/s together. That is under the least speed, so something else held them back. It was not found.

## Looking for the limit

The guess above was wrong. The benchmark's logs wrap, so its data lies on all pairs, and the sources keep up: with no pacing in force, one tenth of a second moved 5,121 MiB/s.
A rebuild ends with its slowest taker, which has one to four groups, and that taker was at its least speed.

| Found | Change | Its own gain, simulated |
|---|---|---|
| The manager missed the view that showed its own commit, so each wave of moves began late | It looks whether the view has changed while it rested | The first copy came 1.1 s after the commit, and now within 0.5. The benchmark does not count the first wait |
| One late ping among several nodes cut the speed, though on a busy machine more than one in ten is late with no repair at all | Only if a second is late too | With 15% of pings late by chance: from 61 MiB/s to over 600, of a device's 1,000 |
| A drive judged whether it had guests by the average since its last repair. So it began at 512 MiB/s beside them, whatever its pings said | It judges four times a second while it has guests | It begins at 48 MiB/s |

On eight cores, which the guests of 20 drives already fill to about two thirds. Pools of 2 GiB in memory, single runs:

| | Drives | MiB/s | Guests' read p99, ms: before; during |
|---|---|---|---|
| 2ab26e18 | 20 | 944, 963 | 2.4; 33 and 19 |
| The first two changes | 20 | 573, 684 | 2.5; 30 and 7.0 |
| 2ab26e18 | 8 | 1,340 | 0.75; 2.8 |
| The first two | 8 | 1,778 | 0.75; 3.5 |
| All three, and a later request path | 8 | 934, 810 | 1.2; 3.0 and 2.6 |

The first of each pair of 20 had its processes in sessions of their own. The high speeds came from the third fault, and the guests paid for them.

**The target of 3,000 MiB/s at twice the p99 is missed.** Eight cores cannot show it: pings there are late because the cores are full. All three changes were not run with 20 drives, nor on 32 quiet cores.
Not tried: choosing takers by what they have yet to copy, and sparing the source its copy of each block in `Reads::scan`.

## Beside a storm on eight cores

`bench/repair.py`, with files in memory, while the machine's other cores were overloaded. The figure is the median second's write p99, in ms.

| | Desktops | Before the repair | During | After |
|---|---|---|---|---|
| d517da58 | 180 | 8.8 | 8.8 | 10.5 |
| 0fe5d694 | 120 | 18.1; 7.3 | 12.3; 13.4 | 11.7; 9.7 |

No run doubled, but runs with no repair differ as much, so this shows nothing either way. The pace was left alone, and the known issue stays.
The next thing to try on a quiet machine: the pace settles where one ping in ten is late, which a p99 must feel. Beside guests it could aim at one in a hundred, for a slower rebuild.
