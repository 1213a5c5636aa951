# Beside Vitastor

Millpond had been measured only beside Ceph. An independent comparison on eight cores, with files in memory, then found that
0.8.4 loses the boot storm to Vitastor at every size, and that the host is the gap. To work on that we needed both systems under
our own tools, in runs of seconds. [docs/dev/benchmarks.md](../docs/dev/benchmarks.md#vitastor) says how they are set up.

## Method

Millpond 0.8.4 (e4c7977c) and Vitastor c606dfb3 ran in turn on the same eight cores of an AMD EPYC VM, clients included, with files in memory.
**The other 24 cores were full throughout, and each figure is one run.** Figures that lie within a quarter of each other are level.
The independent comparison had a Xeon VM. There Vitastor's rates were two to three times these, and Millpond's one to three times.
So these are a baseline for this machine under this load, and do not refute it.

```sh
bench/one-host PROGRAM --rows ROW
bench/storms --program PROGRAM --client build/millpond \
  --dev-up "--log-size 1G --host-memory 1G --host-cache 0 --node-cache 512M" STORM:--clones=0:--snapshots=0
bench/storms --vitastor --program build/vitastor-storm STORM:--clones=0:--snapshots=0
```

Vitastor was built without isa-l_crypto, and its monitor ran without the optional stand-in for etcd.

## fio

CPU is µs a request: fio + hosts + nodes, or fio with its client library + OSDs.

| Row | 0.8.4 | p50; p99, µs | CPU | Vitastor | p50; p99, µs | CPU |
|---|---|---|---|---|---|---|
| `deep-writes`, thousands a second | 43 | 2,376; 13,828 | 9+37+22 | 44 | 2,114; 5,669 | 21+83 |
| `deep-reads` | 47 | 2,507; 6,390 | 10+20+50 | 44 | 1,499; 3,228 | 23+53 |
| `eight-writes` | 44 | 2,245; 15,663 | 13+47+40 | 42 | 2,834; 7,635 | 42+82 |
| `eight-reads` | 42 | 2,703; 9,503 | 13+30+61 | 133 | 782; 2,638 | 23+24 |
| `clones` | 49 | 1,860; 16,581 | 12+50+43 | 47 | 2,507; 7,504 | 37+74 |
| `single-writes` | 6.0 | 146; 457 | 24+173+378 | 2.3 | 428; 848 | 73+384 |
| `single-reads` | 2.4 | 363; 905 | 46+207+389 | 5.4 | 177; 338 | 48+100 |
| `cached-reads`, depth 1 | 4.3 | 206; 676 | 39+128+153 | 4.6 | 204; 387 | 54+118 |
| `cached-reads`, depth 128 | 58 | 2,212; 3,228 | 17+21+15 | 40 | 1,663; 3,424 | 25+53 |
| Sequential writes, MiB/s | 744 | 20,840; 40,108 | 575+2,300+2,534 | 821 | 12,124; 23,986 | 1,201+3,398 |
| Sequential reads | 1,595 | 9,634; 18,743 | 380+1,162+918 | 1,290 | 11,862; 19,530 | 771+1,177 |

Four of 0.8.4's rows had run a quarter of an hour before, and gave 36, 38 and 44 for the first, second and fourth, and 4.9 for `single-writes`.

With `--tls`, 63df94e2's sequential writes fell from 690 to 517 MiB/s, and its reads from 1,786 to 1,291.

## Storms

Each lasts 10 s, or until its desktops are up. Every byte was right on both systems. CPU is hosts + nodes + driver, or OSDs + driver with its client library.

| p99 in ms: writes; reads | 0.8.4 | CPU | Median wait, s | Vitastor | CPU | Median wait, s |
|---|---|---|---|---|---|---|
| Synthetic, 120 | 3.5; 2.9 | 84+89+30 | | 2.9; 1.6 | 144+89 | |
| 180 | 7.3; 6.3 | 76+73+26 | | 4.5; 2.3 | 119+78 | |
| 240 | 18; 17 | 76+62+18 | | 19; 7.6 | 101+79 | |
| 480 | not run | | | 1,343; 1,196 | 63+80 | |
| Recorded, 240 | 18; 20 | 125+71+33 | 14.3 | 64; 17 | 112+131 | 17.8 |
| Recorded, 60, `--link-mbit 1000` | 4.2; 3.1 | 142+93+51 | 2.3 | 35; 22 | 200+195 | 19.9 |

Both keep both p99s within 10 ms at 180 synthetic desktops, and neither does at 240. Vitastor's read p99 is about half of ours, or less.
240 recorded boots overload the eight cores under either. On capped links the hosts' caches decide: they fetched 16% of what desktops read of their images.

## What was tried

- **Vitastor's I/O mode makes little difference in memory.** Direct, direct and synchronous, and cached gave 35, 41 and 43 thousand deep writes, and 48, 43 and 45 thousand reads.
  The second is durable on any drive, so it is always used. Zero-copy sends are off on the independent comparison's word.
- **Its driver needs more threads than ours**, since its client library works on them. With our usual two, 240 desktops had p99s of 46 and 39 ms, and the driver lagged by 11.
  It now has one for each core. At 480, four threads did better than eight (186; 60 ms), and neither came near 10.
- **Its encrypted clones cannot be read back.** With a key for the image and one for each clone, the client rejects the length of each reply and retries for ever. So `clones` is not encrypted for it.
- **Restarting the nodes to write their pools spoilt the rows.** It took 5 to 11 s, and cached reads that never left the host then showed 52 µs of the nodes' CPU, not 1.
- **fio's compressible data is a run of zeros**, so `--compressible` gives it a pattern of short matches. fio starts each write at the pattern's beginning, so 4 KiB writes all carry one block. Only storms have varied compressible data in small writes.
- **`bench/request_cost.py` measured no TLS** in this version: it set a variable that nothing reads. It now uses `dev up --tls`.

## After the work on the request path

7fa0b607 and Vitastor ran at the same time, on eight cores each of the same VM, with the other sixteen idle. **Each figure is one run.** The commands are those above.

| | Millpond | Vitastor | Over Vitastor |
|---|---|---|---|
| Synthetic, 240: p99 of writes; of reads, ms | 2.8; 2.9 | 2.2; 1.1 | 0.8; 0.4 |
| Recorded, 240: the same | 9.6; 10 | 52; 11 | 5.4; 1.1 |
| Its median wait, s | 8.1 | 12.6 | 1.6 |
| One disk: thousand writes; reads a second | 79; 100 | 48; 42 | 1.7; 2.4 |
| Eight disks | 90; 101 | 45; 174 | 2.0; 0.6 |
| First writes to clones | 94 | 57 | 1.7 |
| One write; one uncached read, µs | 81; 110 | 363; 177 | 4.5; 1.6 |
| Deep writes' p99 over their median | 3.4 | 2.3 | 0.7 |
| Sequential writes; reads, MiB/s | 790; 1,988 | 841; 1,243 | 0.9; 1.6 |

Vitastor's rates hardly rose once the machine was quiet, and are still about half of those in the independent comparison. So load was not the cause.
Either this VM suits it less, or our set-up of it is worse. Until that is known, **these ratios flatter us**, and none belongs in the manual.

It still wins the synthetic storm, where a request costs our hosts 80 µs, no less than in 0.8.4: a lone request gains nothing from runs and turns.

Not measured: files on a drive.
