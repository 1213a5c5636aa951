# The request path, measured against 0.8.4

**Every target is missed.** Small requests in depth are 1.3 to 2 times as fast as in 0.8.4, and sequential ones are level.
The storms, which are the main job, show no clear gain, and a synthetic storm's request costs the hosts more.

## Method

0.8.4 (e4c7977c) and 0ddb2949, called "new" here, ran in turn, three times each, with no warm-up. Both were release builds.
The machine was a fresh AMD EPYC VM of 32 cores. Files were in memory, and reads were confirmed, as by default.

**Two things ran side by side**, to save time: the fio rows on cores 0 to 7, and the storms on cores 24 to 31.
Each had a network namespace of its own, and its clients shared its eight cores. They may have slowed each other through memory and caches.
The tools and the storms' client were 0ddb2949's for both versions.

```sh
export TMPDIR=/dev/shm
bench/one-host PROGRAM --rows deep-writes deep-reads eight-writes eight-reads clones \
  single-writes single-reads sequential
bench/storms --program PROGRAM --client build/millpond \
  --dev-up "--log-size 1G --host-memory 1G --host-cache 0 --node-cache 512M" \
  synthetic:480:--clones=0:--snapshots=0 recorded:240:--clones=0:--snapshots=0
```

All six runs finished, and no check of the data failed. Nothing else ran in the VM, but its host had other tenants.
**In three runs the VM waited long for the host's cores**: two of the new version's, and one of 0.8.4's. No run was dropped or repeated.

| In the order run | 0.8.4, 1 | New, 1 | 0.8.4, 2 | New, 2 | 0.8.4, 3 | New, 3 |
|---|---|---|---|---|---|---|
| Wait for cores, s, over all cores | 0.43 | 0.29 | 0.34 | **79.72** | **205.87** | **119.04** |
| CPU, s | 864 | 740 | 804 | 771 | 881 | 785 |
| Length, s | 134 | 107 | 128 | 118 | 144 | 123 |

The wait is known only for a whole run, so which rows it struck is not known. Only the first pair was quiet on both sides.

Vitastor was not on this machine, so nothing here is a ratio to it.
The targets were set on a Xeon VM, where 0.8.4 itself was faster on most rows: one write took 90 µs there, and 181 here.

## Every run

Runs 1, 2 and 3, and then their median.

| Row | 0.8.4 | Median | New | Median | Target |
|---|---|---|---|---|---|
| 480 synthetic desktops: write p99, ms | 18; 42; 68 | 42 | 23; 24; 58 | 24 | 10, with 960 desktops |
| The same: read p99, ms | 17; 41; 67 | 41 | 22; 24; 57 | 24 | 10, with 960 desktops |
| 240 recorded boots: a desktop's wait, s | 12.98; 12.19; 26.74 | 12.98 | 10.09; 15.07; 16.52 | 15.07 | 1.8 |
| The same: read p99, ms | 17; 14; 33 | 17 | 14; 18; 23 | 18 | 2.5 |
| The same: write p99, ms | 14; 14; 41 | 14 | 12; 22; 17 | 17 | none |
| One disk at depth 128: writes a second | 30,893; 43,482; 43,050 | 43,050 | 45,629; 65,244; 56,494 | 56,494 | 200,000 |
| The same: uncached reads | 50,289; 51,297; 47,182 | 50,289 | 70,696; 75,035; 69,828 | 70,696 | 180,000 |
| Eight disks at depth 16: writes | 49,257; 42,521; 43,443 | 43,443 | 89,577; 80,718; 55,996 | 80,718 | 250,000 |
| The same: uncached reads | 39,311; 44,466; 10,125 | 39,311 | 79,118; 91,397; 29,942 | 79,118 | 400,000 |
| First writes to clones | 41,678; 52,288; 21,163 | 41,678 | 74,596; 83,918; 66,093 | 74,596 | 170,000 |
| One write: p50, µs | 173; 181; 210 | 181 | 134; 660; 129 | 134 | 70 |
| One uncached read: p50, µs | 313; 301; 375 | 313 | 169; 309; 155 | 169 | 50 |
| Deep writes' p99 over their median: one disk | 5.9; 5.1; 6.0 | 5.9 | 4.5; 4.2; 5.2 | 4.5 | 2 |
| The same: eight disks | 5.3; 5.6; 6.7 | 5.6 | 5.5; 6.0; 7.7 | 6.0 | 2 |
| The same: clones | 6.0; 4.9; 3.9 | 4.9 | 6.4; 5.3; 5.1 | 5.3 | 2 |
| Sequential writes, MiB/s | 669; 750; 604 | 669 | 654; 395; 753 | 654 | 2,560 |
| Sequential reads, MiB/s | 1,504; 1,486; 1,415 | 1,486 | 1,591; 1,615; 1,442 | 1,591 | 3,584 |

CPU in µs a request, in the same runs:

| Row | Hosts, 0.8.4 | Hosts, new | Nodes, 0.8.4 | Nodes, new |
|---|---|---|---|---|
| 480 synthetic desktops | 64; 66; 64 | 69; 71; 69 | 57; 53; 52 | 43; 43; 42 |
| 240 recorded boots | 143; 135; 158 | 125; 140; 139 | 76; 74; 82 | 61; 69; 65 |
| One disk: writes | 61; 35; 34 | 31; 26; 27 | 21; 23; 22 | 17; 24; 18 |
| One disk: uncached reads | 29; 22; 23 | 17; 16; 17 | 55; 52; 56 | 23; 18; 19 |
| Eight disks: writes | 53; 54; 61 | 34; 40; 48 | 36; 34; 48 | 34; 28; 36 |
| Eight disks: uncached reads | 49; 45; 51 | 35; 30; 45 | 83; 71; 155 | 31; 27; 59 |
| First writes to clones | 62; 50; 58 | 42; 37; 46 | 38; 40; 41 | 36; 34; 38 |
| One write | 194; 197; 235 | 145; 277; 142 | 411; 430; 505 | 297; 409; 294 |
| One uncached read | 181; 171; 206 | 182; 263; 184 | 317; 277; 342 | 599; 483; 644 |
| Sequential writes | 3,286; 2,915; 3,555 | 3,081; 3,403; 2,720 | 3,403; 2,896; 3,589 | 3,042; 3,711; 2,603 |
| Sequential reads | 1,338; 1,318; 1,397 | 1,235; 1,299; 1,377 | 1,040; 977; 1,104 | 952; 938; 981 |

## What got worse

In every run:

- **A synthetic storm's request costs the hosts 69 µs, against 64.** The client's share also rose, from 14 to 17, though it was the same program. The nodes' fell from 53 to 43.
- **One uncached read at a time costs the nodes 599 µs, against 317.** Its median latency nearly halved.

In the median, but within 0.8.4's own range:

- **Recorded boots**: the wait, and both p99s. In the quiet first pair the new version was ahead on all three, and its other two runs waited for cores. These runs settle it neither way.
- **p99 over the median, for eight disks and for clones.** It was higher in each pair, though the p99 itself was lower in each.
- **Sequential writes**, by 2%.

The synthetic storm's p99s look better in the median, but in the quiet first pair they were worse: 23 and 22 ms, against 18 and 17.
0.8.4's two quiet runs differ by more than that. Neither version held 480 desktops within 10 ms in any run.

## What got better

All three new runs beat all three of 0.8.4 on four rows: one disk's writes (1.3 times, in the median), its uncached reads (1.4), eight disks' writes (1.9), and first writes to clones (1.8).
So did the nodes' CPU in both storms, by 19% and 14%.

Eight disks' reads (2.0 times), one write, one read, and one disk's p99 over its median are better in the median. On each, one new run that waited for cores falls within or behind 0.8.4's range.

## Not measured

The largest synthetic storm that stays within 10 ms; storms on 32 cores; reads left unconfirmed; TLS; capped links; data that compresses; files on a disk; the floor.
No profile was taken, so these runs do not say what limits each row.
