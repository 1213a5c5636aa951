# The baseline

`baseline` is commit e7bae3b3cd2442eedc22bc6ebc06072059ef544c. Later speed is measured against it.

The storm of 600 desktops for 20 s, on a quiet 32-core virtual machine. The first three runs were taken
together. The last three were taken later on the same kind of machine, in turns with febe784.
Latencies are p50 / p99 / p99.9, in ms.

| | Writes | Reads | Snapshot p99 | 2,000 clones, s |
|---|---|---|---|---|
| `baseline` | 2.14 / 12.67 / 22.53 | 0.65 / 24.32 / 77.82 | 36 | 0.44 |
| | 1.79 / 6.46 / 16.38 | 0.53 / 4.54 / 77.82 | 37 | 0.45 |
| | 1.60 / 5.44 / 14.21 | 0.48 / 3.97 / 70.66 | 27 | 0.42 |
| `baseline`, later | 2.30 / 13.31 / 25.60 | 0.64 / 25.34 / 102.40 | 40 | 0.45 |
| | 1.87 / 6.53 / 12.67 | 0.52 / 4.54 / 92.16 | 31 | 0.43 |
| | 1.82 / 6.21 / 22.02 | 0.51 / 3.97 / 62.46 | 28 | 0.39 |
| febe784 | 1.87 / 6.14 / 21.50 | 0.32 / 3.04 / 19.97 | 25 | 0.44 |
| | 1.79 / 6.78 / 22.02 | 0.31 / 3.10 / 22.53 | 27 | 0.44 |
| | 1.71 / 5.89 / 30.72 | 0.29 / 2.72 / 24.06 | 27 | 0.41 |

Write amplification is 4.3 in both. Reads have improved beyond the baseline's range. Writes have not,
and their p99.9 may be worse. In both sets the baseline's worst run was the first on its machine.

In the later runs the baseline used 5.1 to 5.9 cores on hosts, 2.7 to 3.2 on nodes and 0.9 to 1.0 in
etcd; febe784 used 4.7 to 4.9, 2.7 to 2.8 and 0.5.

Each commit was driven by its own storm client. The baseline's can hang, because it gives libnbd a
spurious wake-up, so run it under `timeout`.

## Before the redesign

`before-redesign` is commit 86c1b63784dc3391ce379c72b60ca3fb19b433cb. It is the first with all three storms, and has none of the
work on speed. `bench/compare --peers before-redesign` builds it.

These are single runs of `bench/storms --seconds 8` on a fresh 32-core virtual machine, with that commit's own client and its logs
that wrap four times. Every byte was right. Latencies are p50 / p99 in ms, and CPU is µs for each request.

| | Writes | Reads | CPU: hosts, nodes, client | Sent for each byte written | Device bytes for each | Fetched, over images' bytes read |
|---|---|---|---|---|---|---|
| Synthetic, 600 | 1.6 / 113 | 0.3 / 3.8 | 85, 52, 44 | 4.1 | 4.4 | 110% |
| Its floor | 0.92 / 1.7 | 0.22 / 0.86 | 43, 26, 28 | | | |
| Synthetic, 900 | 2.3 / 188 | 0.37 / 53 | 93, 48, 46 | 4.2 | 4.4 | 112% |
| The same, with the later client and `--settle` | 1.7 / 33 | 0.28 / 3.4 | 81, 44, 34 | 4.1 | 4.4 | 112% |
| Its floor | 1.1 / 2.2 | 0.23 / 0.92 | 45, 22, 29 | | | |
| Unordered, 600 | 203 / 3,015 | 188 / 2,884 | 112, 54, 43 | 4.2 | 4.5 | 115% |
| Its floor | 1.2 / 4.1 | 0.4 / 5.1 | 50, 32, 29 | | | |
| Unordered, 900 | 2,523 / 5,964 | 2,195 / 5,833 | 120, 48, 42 | 4.2 | 4.5 | 117% |

Do not take the synthetic p99s for this commit's best. The same code gave 4.5, 3.4 and 3.5 ms for writes and 2.9, 2.2 and 2.2 for reads
at 600 desktops for 20 s on another such machine, and 3.8 for 6 s on this one. I did not find what the runs of 8 s met.
More than 100% is fetched because hosts also fetch desktops' own blocks, and the rest of blocks that were written in part.

The recorded storm has one timed run, on two cores of a quiet machine, at the parent commit 2c79dcd, which has only the first two recordings.
Six desktops, for 30 s:

| Writes | Reads | To desktop, p50 | Waiting on the way: p50, worst | Whole wait: p50, worst | CPU: hosts, nodes, client |
|---|---|---|---|---|---|
| 0.78 / 3.9 | 0.13 / 1.2 | 16.1 s | 0.49 s, 1.5 s | 1.5 s, 2.5 s | 90, 87, 78 |

[performance-0.3.md](performance-0.3.md#recorded-boots) has a timed run of 120. These counts are from a busy machine, so they have no
times: `bench/storms --seconds 10 mornings:30:--images=3:--speed=8:--held-out`.

| Morning | Fetched, over images' bytes read | Over their distinct blocks | Network bytes for each guest byte | Sent for each written | Device bytes for each |
|---|---|---|---|---|---|
| New images | 14% | 1.27 | 0.35 | 3.6 | 4.9 |
| Hosts restarted | 20% | 1.78 | 0.40 | 3.6 | 4.7 |
| Patched | 40% | 3.46 | 0.59 | 3.7 | 4.8 |

Those desktops start within 3.3 s of each other, so most hit what another has just read. Why later mornings fetch more was not looked into.

## Beside 0.8.4 and 0.9.0

Each version's own `scripts/storm --desktops 600 --seconds 15` ran on 16 cores of an otherwise idle virtual machine, with files in memory. **That was once each, in turn, and not three times**: the other rounds were stopped for lack of time.
Every byte was right. `baseline` neither encrypts nor confirms reads, and uses half as many hosts.

| | Writes: p50; p99; p99.9, ms | Reads | Hosts'; nodes' CPU for a request, µs | Stolen, s |
|---|---|---|---|---|
| `baseline` | 0.88; 5.6; 9.7 | 0.56; 5.6; 43 | 75; 55 | 1.0 |
| 0.8.4 | 1.0; 8.0; 18 | 0.74; 7.2; 18 | 96; 59 | 2.0 |
| c1c25318 | 0.41; 2.1; 4.9 | 0.46; 2.2; 4.7 | 80; 43 | 3.6 |
