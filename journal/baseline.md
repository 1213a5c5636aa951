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
