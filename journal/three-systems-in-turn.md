# 0.9.0, 0.8.4 and Vitastor in turn

[The last measurement](request-path-measured.md) ran two things side by side, on a machine that waited for its cores, and lacked Vitastor. This one runs one thing at a time, and so has fewer rows.
[The manual](../docs/performance.md) has the method and the medians.

**480 synthetic desktops now stay within 10 ms in every run, and did in none of 0.8.4's. Every target that was measured is still missed.**

## The runs

There were three rounds, with no warm-up. Each had the three storms for 0.8.4 and Vitastor, alternately; then the three for 3be02b62, called "new"; then each fio row for 0.8.4, Vitastor and new.
Every row had a network namespace of its own. None failed, and none was dropped or repeated. Autogroups were off, which takes away both 0.8.4's priority for nodes and new's gain from [one session](lone-requests.md#sessions).

The machine was a fresh VM of 32 cores, whose host had other tenants. A round was allowed 505 s, so only two of eight fio rows fitted.

| Round | 1 | 2 | 3 |
|---|---|---|---|
| Wait for the host's cores, s, over all cores: 0.8.4's and Vitastor's storms | 1.66 | 0.43 | 3.34 |
| The same: new's storms, and all fio rows | 0.24 | 0.25 | 0.31 |

In the tables, "stolen" is the part of that which the guest counted on the eight cores, in seconds, over the row with its set-up and checks. Latencies are p50/p99.

| Storm | System | Round | Writes, ms | Reads, ms | Wait, s | CPU, µs: hosts; nodes or OSDs; etcd; client | Stolen |
|---|---|---|---|---|---|---|---|
| Synthetic, 240 | New | 1 | 0.47/2.4 | 0.50/2.8 | | 74; 50; 16; 30 | 0.0 |
| | | 2 | 0.47/2.5 | 0.49/2.7 | | 74; 49; 16; 30 | 0.0 |
| | | 3 | 0.49/2.4 | 0.52/2.7 | | 78; 51; 16; 31 | 0.0 |
| | 0.8.4 | 1 | 1.0/6.2 | 0.73/5.0 | | 95; 83; 27; 30 | 0.3 |
| | | 2 | 0.76/3.9 | 0.57/2.8 | | 88; 76; 21; 30 | 0.1 |
| | | 3 | 0.78/4.9 | 0.57/3.4 | | 87; 76; 22; 30 | 0.4 |
| | Vitastor | 1 | 2.4/16 | 0.87/5.8 | | 136; 3; 107 | 0.9 |
| | | 2 | 1.5/32 | 0.58/6.3 | | 128; 2; 91 | 0.0 |
| | | 3 | 2.1/45 | 0.80/27 | | 131; 3; 101 | 1.9 |
| Synthetic, 480 | New | 1 | 0.95/7.9 | 1.1/8.7 | | 68; 39; 9; 23 | 0.0 |
| | | 2 | 0.94/7.0 | 1.1/6.6 | | 68; 39; 9; 23 | 0.0 |
| | | 3 | 1.3/7.7 | 1.3/7.2 | | 72; 40; 9; 23 | 0.0 |
| | 0.8.4 | 1 | 2.6/14 | 1.8/11 | | 69; 53; 10; 19 | 0.1 |
| | | 2 | 4.5/19 | 3.1/16 | | 78; 45; 13; 21 | 0.1 |
| | | 3 | 6.0/32 | 4.0/29 | | 79; 43; 13; 21 | 0.2 |
| | Vitastor | 1 | 4.5/176 | 1.3/88 | | 68; 2; 75 | 0.0 |
| | | 2 | 3.2/422 | 1.1/340 | | 69; 2; 74 | 0.0 |
| | | 3 | 227/2,490 | 21/2,294 | | 67; 2; 90 | 0.1 |
| | The floor, for 8 s | 1 | 0.46/1.1 | 0.19/0.70 | | 40; 36; 0; 28 | 0.0 |
| | | 2 | 0.45/1.1 | 0.18/0.65 | | 39; 36; 0; 29 | 0.0 |
| | | 3 | 0.47/1.1 | 0.19/0.70 | | 40; 36; 0; 29 | 0.0 |
| Recorded, 240 | New | 1 | 1.2/7.7 | 1.1/6.6 | 5.77 | 106; 53; 15; 45 | 0.1 |
| | | 2 | 1.1/6.0 | 1.0/5.3 | 4.85 | 102; 46; 14; 44 | 0.1 |
| | | 3 | 1.5/7.6 | 1.4/7.2 | 6.75 | 114; 51; 17; 49 | 0.1 |
| | 0.8.4 | 1 | 1.8/7.3 | 1.4/7.2 | 6.95 | 120; 58; 17; 42 | 0.0 |
| | | 2 | 1.7/8.1 | 1.4/8.1 | 7.27 | 120; 58; 18; 42 | 0.1 |
| | | 3 | 3.0/13 | 2.4/13 | 12.06 | 149; 68; 26; 53 | 0.4 |
| | Vitastor | 1 | 6.7/47 | 1.9/13 | 13.63 | 111; 2; 129 | 0.1 |
| | | 2 | 7.7/52 | 2.3/13 | 14.68 | 113; 2; 137 | 0.1 |
| | | 3 | 10/62 | 2.5/15 | 17.83 | 124; 3; 145 | 0.1 |

Managers took 3 to 6 µs more. The recorded storms replay the boots that were used in tuning, not those held out. Nothing was stolen during any fio row.

| Row | System | A second, rounds 1 to 3 | Latency, µs | CPU, µs: fio + hosts + nodes, or fio + OSDs |
|---|---|---|---|---|
| `eight-reads` | New | 111,878; 109,575; 112,399 | 1,020/3,359; 1,036/3,162; 1,012/3,064 | 14+29+21; 14+29+20; 14+29+20 |
| | 0.8.4 | 59,905; 53,917; 46,322 | 1,958/5,800; 2,212/6,062; 2,572/7,635 | 15+44+51; 16+46+56; 17+52+66 |
| | Vitastor | 120,237; 127,309; 113,725 | 954/2,474; 864/2,441; 1,012/2,540 | 26+28; 26+27; 28+30 |
| `deep-writes` | New | 54,898; 56,356; 56,052 | 1,712/6,521; 1,712/6,980; 1,827/7,963 | 11+27+18; 11+25+23; 12+27+21 |
| | 0.8.4 | 44,337; 46,590; 47,918 | 2,408/12,780; 2,310/12,255; 2,212/11,731 | 11+34+21; 11+32+19; 10+31+20 |
| | Vitastor | 31,783; 35,644; 40,634 | 2,703/5,603; 2,507/5,538; 2,376/5,407 | 30+115; 27+104; 23+90 |

## What they show

All three new runs beat all three of 0.8.4 on write p99 in both synthetic storms, read p99 at 480, the recorded boots' wait, and both fio rates.
The ranges overlap for read p99 at 240 and the recorded boots' write p99. Their read p99s touch.

Three things call for doubt:

- **The third round was slower in most storms, and most of all for 0.8.4 and Vitastor**, whose storms also waited longer for cores in every round.
- **Vitastor did worse than [in our own run](beside-vitastor.md#after-the-work-on-the-request-path) on another VM of this kind**, where 240 desktops had p99s of 2.2 and 1.1 ms, and eight disks read 174,000 a second. Both are far below the independent comparison's rates.
  Autogroups were on there, and whether that matters was not tried. So these runs do not show that the storm is twice as fast as a well-run Vitastor's.
- **One disk's writes are also lower than in that run**, 56,000 against 7fa0b607's 79,000. Vitastor's fell by about as much, from 48,000 to 36,000, which points to the machine. The two commits were not run in turn, so a loss since then is not ruled out.

After 3be02b62, hosts got fewer loops by default (59a89d36), pools' loops began to write streams to files in memory themselves (2edd5944), and short queues on links became optional (3859daf7). These runs have none of that.

## What limits each row

No profile was taken here. The entries that are linked have them.

| Row | Limit |
|---|---|
| Synthetic desktops | A request takes 142 µs of CPU in all, so 960 desktops would need over 13 cores, and the floor 10. [The cost is spread evenly](lone-requests.md#what-stands-in-the-way) over the kernel and cold code |
| Recorded boots | [Wake-ups, and confirming reads](recorded-boots-and-their-limit.md#what-stands-in-the-way) |
| One disk's writes | [The disk's one loop](runs-of-writes.md#what-limits-it). fio's thread alone, at 11 µs a write, would stop near 90,000 |
| Eight disks' reads | CPU: 63 µs a read at 112,000 a second is seven of the eight cores. fio alone takes 14 of the 20 µs that the target allows |
