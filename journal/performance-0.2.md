# The figures of 0.2.0

This was the manual's page at that release.

**The storm's target is missed.** It is 1,800 desktops on one machine with p99 within 5 ms. This machine
carries 600 at a write p99 of 3.6 to 4.4 ms, and 900 at 5.8 to 7.5 ms, or more while its hypervisor is busy. From 900 on,
some storms fall seconds behind.
Every byte of every storm was right.

[scale.md](../docs/scale.md) has the runs on many machines and the sizing guide, and
[benchmarks.md](../docs/dev/benchmarks.md) the workloads.

## Hardware and method

One virtual machine runs everything, the client included: 32 AMD EPYC cores, 125 GiB, and one virtual
disk under ext4, which all three nodes share. Its hypervisor has other tenants, and p99 follows the time
that they take from it. Each run is on a new cluster, with two copies, checksums and destage on.

A range is of three runs, in turns with the peer, and a figure before it is their median. Ceph is Debian
12's, with six OSDs of 2 to 2.5 GiB.

```sh
bench/compare PEERS --rows ROW OPTIONS
```

| Rows | Commit | Options |
|---|---|---|
| Storms of 600 to 1,800, and of 900 with kills, after 32 GiB of memory had been touched | 60ec6f7; four at 1,200 are of bb4a5c8 | `--seconds 20 --written-mib 0` |
| Aged disks; unused memory | f92221f | The same |
| A node and a host killed, at 600; images that have booted before | 52f89a2 | The same |
| Random writes | 5e23d12 | `--seconds 10 --data-mib 1024 --written-mib 4096` |
| Odd writes | 5e23d12 | `--seconds 4 --data-mib 1024 --written-mib 0` |
| Sequential, import and export | 5e23d12 | `--data-mib 2048 --written-mib 2400` |
| Uncached reads | 5e23d12 | `--data-mib 2048 --written-mib 0` |
| Single writes, cached reads, time to desktop | 784e5c6 | `--seconds 5 --desktops 150 --written-mib 0` |
| Storms against Ceph, one run each | 784e5c6 | `--seconds 20 --written-mib 0` |

## Against the targets

| | Target | Millpond | Peer | |
|---|---|---|---|---|
| Storm, fresh clones and aged disks | 1,800 desktops, p99 ≤ 5 ms, p99.9 ≤ 20 ms | [Below](#the-storm) | | **Missed** |
| A node and a host killed | Other hosts' p99 within 2 times | At 600: writes 6.7 ms (6.1–7.6), reads 4.5 (3.8–5.2). Longest stall 1.8–2.0 s | | Met at 600 only |
| 4 KiB random writes | 5 times Ceph, or 80% of the disk's bandwidth | 110,600/s (103,100–123,700), which put 1,721 MiB/s on the disk | Ceph 22,400 (21,500–26,700), and 29,600 on a quieter machine. The disk alone: 1,549 MiB/s | Met by bandwidth; 3.7 to 4.9 times Ceph |
| Servers' CPU for each | At most 2 times the floor | 58 µs (57–62) | Floor 73 (73–80); Ceph 630 | Met |
| One write at a time, p50 | Within 1.2 times the floor | 0.59 ms (0.51–0.63) | Floor 1.38 (1.13–1.73), but open loop at 1,000/s | Met |
| Cached reads | 4 times Ceph | 909,000/s (902,000–935,000) | Ceph 91,300 | Met |
| Uncached reads | 70% of the raw disk | 90,500/s (90,100–106,300) | Disk 137,000 (135,000–182,000) | **Missed**: 66% |
| Sequential write, MiB/s | Ceph's | 512 (500–569) | 675 (633–748) | **Missed** |
| Sequential read | Ceph's | 1,760 (1,675–1,835) | 1,985 (1,811–2,207) | **Missed** |
| Import | Ceph's | 522 (449–528) | 925 (879–1,002) | **Missed** |
| Export | Ceph's | 433 (362–495) | 910 (621–997) | **Missed**. [Later runs](large-writes.md) were faster, but had no Ceph beside them |
| Misaligned writes, CPU until destaged | 1.3 times aligned | 112 µs (104–116) | Aligned: 59 (58–63) | **Missed**: 1.9 times |
| Writes under 4 KiB | The same | 85 µs (79–86) | The same | **Missed**: 1.45 times |
| Time to desktop, p99 | A fifth of Ceph's | 1.44 s (1.18–1.47) | 3.82 (3.52–3.87) | **Missed**: 0.38 of it |

A sequential write fills the disk, since each byte is written four times to Ceph's two. Uncached reads
fill the three pools' threads.

## The storm

![p99 against desktops](storm-p99-0.2.png)

| Desktops; latencies in ms | Writes/s | Write p50 | p99 | p99.9 | Read p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| 600 | 23,400 | 1.3–1.4 | 3.6–4.4 | 5.6–21 | 0.29–0.31 | 2.2–2.7 | 3.9–4.5 |
| 600, `baseline` | 23,400 | 1.6–1.7 | 5.5–5.7 | 10–13 | 0.48 | 3.9–4.1 | 69–74 |
| 900 | 35,000 | 1.7–2.2 | 5.8–7.5 | 9.2–12 | 0.30–0.34 | 3.4–4.2 | 5.7–6.7 |
| 900, `baseline` | 35,100 | 2.2–4.8 | 7.7–17 | 29–98 | 0.49–1.15 | 17–56 | 128–207 |
| 900, on images that have booted before | 35,000 | 1.6–2.1 | 4.8–8.4 | 8.1–16 | 0.26–0.31 | 2.4–3.2 | 4.9–6.3 |
| 1,800, one run | 37,900 | 1,524 | 18,874 | 20,447 | 811 | 18,874 | 20,185 |

At 900 the write p99 follows the time for which the machine's cores waited for the hypervisor. That was 4, 11 and 17 s
for p99s of 5.8, 6.6 and 7.5 ms; and for `baseline` 3, 23 and 70 s, for 7.7, 9.2 and 17 ms. With waits of 57 to 167 s,
four runs at f92221f and 048f854 gave 11 to 28 ms.

At 600 desktops a snapshot's p99 is 19–29 ms, 2,000 clones take 0.39–0.44 s, and all roles and the client
use 10 or 11 cores. At 900 they use 15 or 16.

Any further load can make a storm of 900 fall behind:

| Desktops | Write p99 of each run, ms | Read p99 |
|---|---|---|
| 900, aged by 8 MiB each | 7.6, 10, 3,179 | 5.6, 7.9, 3,015 |
| 900, on [memory that the machine has never used](first-touches.md) | 8.3, 11, 2,064 | 5.4, 10, 1,933 |
| 900, with a node and a host killed: other hosts | 6.5, 7.7, 5,702 | 5.1, 5.6, 5,571 |
| 1,200 | 9.2, 9.9, 582, 2,015, 3,670, 3,670, 4,653 | 6.2, 7.2, 109, 1,589, 3,408, 3,506, 4,456 |
| 1,500 | 9,044, 10,093, 15,729 | 9,044, 9,962, 15,598 |

| Against Ceph: p99 of writes, and of reads, in ms | Millpond | Ceph |
|---|---|---|
| 40 desktops | 3.2, 1.9 | 19, 8.6 |
| 40, with a storage process killed, and for Millpond a host too | 3.3, 1.9 | 180, 248 |
| 100 desktops | 2.8, 1.9 | 2,916, 2,916 |

## Write amplification and the limit

The nodes write 4.2 to 4.5 bytes for each byte that a guest writes. Two copies in the log and two in
the pool account for 4. These storms are too short to show the cost of [cleaning](../docs/space.md).

A write averages 5.5 KB, so by arithmetic 1,800 desktops need about 1.6 GB/s of the one shared disk.
Under a storm's mixture of reads, writes and flushes it gives about 1 GB/s. With the pools in memory,
1,800 desktops use 29 of the 32 cores, so CPU would give out next.

A node's pool has one thread, which 900 desktops on three nodes keep 60 to 70% busy, and 85 to 90% with one node lost.
On unused memory it can saturate. At 1,200 the limit seems to be the disk, since [six nodes do no better](first-touches.md#a-second-pool-thread-not-built).
These storms' logs hold under five seconds of writes, so guests are soon throttled once destage falls behind.
