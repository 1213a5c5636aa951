# Measuring again for 0.9.0

**The problem.** The manual's headline figures were single runs of two drafts that are not in the history, from before disks were encrypted.
Nobody could repeat them. [Later runs](#packing-and-several-loops) were made in turn with 0.6.0. They show no gain in the synthetic storm's p99, and 0.6.0 itself
never reached the old headline of 4.5 ms for writes and 1.5 for reads. The old storms had their files on disk, and the new ones in memory, so the two do not compare directly.

**What failed.**

- The first of b8b6c0fb's three runs passed the 240 s that I allowed for two storms and their floors. The other two took 134 and 157 s. It was deleting files when it was stopped,
  and I had kept only the output's last lines, so its figures are lost. That run had the longest wait for the hypervisor, 453 s, but the third had 441 and finished. The cause is not known.
- Ceph's old morning never started. `--old` refuses a pool of 27 GiB for eight desktops unless it is given `--fill`, and I had left that out.
  Try `old:8:--speed=8:--images=1:--held-out:--fill=70`, and allow for writing that pool three times over.

**What is not explained.**

- An old desktop waits 1.5 times as long as a fresh clone, though only 20 of its requests to nodes are waited for. Its host takes 89 µs for a request against 57, and its median read 0.19 ms against 0.11. I did not profile it.
- A recorded boot's request costs hosts 165 and 209 µs, against 106 to 118 in 0.6.0. [Packing](packing.md#what-it-costs-and-gains) and [several loops](host-loops.md) came in between. These runs do not separate them.

## The manual's page until then

One machine carries 1,200 synthetic desktops with a write p99 of 4.5 ms. **The target is 1,800 within 5 ms, and is missed:** their reads
are within it, and their writes take 9 to 12 ms. Recorded boots wait about a tenth as long as on Ceph. Every byte of every storm was right.

[scale.md](../docs/scale.md) has the runs on many machines and the sizing guide, [../docs/desktops.md](../docs/desktops.md#boot-caches) what hosts fetch, and
[benchmarks.md](../docs/dev/benchmarks.md) the workloads.

### Hardware and method

One virtual machine runs everything, the client included: 32 AMD EPYC cores, 125 GiB, and one virtual disk with one queue,
under ext4, which all three nodes share. Each figure is one run of 10 s, on a new cluster with two copies. Lists are separate runs.

```sh
bench/storms --floor PEERS/storm-floor.cc synthetic:1800 recorded:120:--speed=8:--held-out
bench/storms --program OLD/millpond --client build/millpond ...
bench/storms --program build/rbd-storm --ceph PEERS/ceph-cluster --ceph-order 16 ...
```

| Name | Is |
|---|---|
| Millpond | A draft from before encryption, which is not in the history. Figures marked † are of another draft, whose nodes had a higher priority |
| `before-redesign`, `baseline` | Commits 86c1b63, which has the speed of 0.2.0, and e7bae3b. `baseline` had the cluster for 600 desktops in all its storms |
| The floor | A program that makes a storm's messages, copies, checksums and writes, and nothing else |
| Ceph | Debian 12's, with six OSDs. Its objects have 64 KiB for recorded boots, and 16 KiB for the other storms |

Two limits of this machine matter:

- **Its hypervisor has other tenants.** Millpond's storms below lost under half a core to them, and the two with kills up to two. When 1 to 2 cores are taken, 1,800 desktops have a write p99 of 10 to 100 ms, and with 5
  or more they can fall seconds behind. The figures marked †, and most of the peers', are from other machines of the same kind.
- **Its disk slows down after about 7 GB of new data**, to what 1,150 desktops write. So larger storms must be short.

![Write and read p99 of the three storms](storm-p99-before-encryption.png)

### Confirmed reads

Only these figures have confirmed reads: the others have [`confirm_reads`](../docs/configuration.md#hostname) off. They are three runs of 0.8.4, with files in memory, on a virtual machine that waited for its cores in the second and the third.

```sh
export TMPDIR=/dev/shm
scripts/storm build/millpond --seconds 10 --desktops 1200
scripts/storm build/millpond --seconds 10 --workload recorded --desktops 120 --speed 8 --held-out
```

| | Write p99, ms | Read p99 | Read median | Hosts' CPU for a request, µs | Nodes' |
|---|---|---|---|---|---|
| 1,200 desktops | 9.2, 12, 31 | 7.7, 11, 28 | 1.5, 1.9, 3.9 | 97, 93, 90 | 45, 44, 41 |
| 120 recorded boots | 3.8, 4.5, 4.4 | 2.0, 2.7, 3.0 | 0.57, 0.65, 0.65 | 247, 273, 268 | 90, 95, 95 |

### Packing and several loops

The other sections are from before disks were encrypted. These are three runs each of 0.6.0 (32ef1da) and of 0.8.0, in turn, with files in memory. Only the recorded boots' data compresses.

```sh
bench/storms --program PROGRAM --client build/millpond --scratch /dev/shm \
  recorded:120:--speed=8:--held-out synthetic:1200:--log-wraps=4 synthetic:1200
bench/one-host PROGRAM --scratch /dev/shm --data-mib 1024 --rows eight-disks deep-writes sequential
```

| | 0.6.0 | b4f58538 | Target |
|---|---|---|---|
| 120 recorded boots: write p99, ms | 3.9, 4.5, 3.9 | 2.9, 3.1, 3.2 | |
| Read p99 | 1.6, 1.7, 1.6 | 1.6, 1.8, 1.8 | |
| Wait on the way to the desktop, p99, s | 2.3, 2.4, 2.3 | 2.6, 2.9, 3.0 | |
| Drive bytes for each one written | 2.2 | 1.2 | 1.4 |
| Bytes that a cold host fetches for each that it needs | 1.12, 1.14, 1.15 | 0.65, 0.64, 0.66 | 0.7 |
| Hosts' CPU for a request, µs | 96, 96, 91 | 163, 176, 175 | |
| 1,200 desktops, logs that wrap four times: write p99, ms | 5,177, 14, 10 | 7.1, 11, 8.1 | |
| Bytes sent for each one written | 4.1, 4.0, 4.0 | 2.3 | 2.3 |
| Hosts' CPU for a request, µs | 115, 82, 84 | 87, 84, 86 | |
| Nodes' | 94, 48, 49 | 55, 52, 54 | |

The next runs had **far fewer cores than they needed**. The hypervisor kept them waiting for 3, 767 and 298 s under 0.6.0, and for 123, 1,555 and 390 s under 0.8.0. Above, it was at most 28 s.

| | 0.6.0 | b99f7949 | Target |
|---|---|---|---|
| 1,200 desktops: write p99, ms | 8.3, 688, 195 | 8.0, 2,228, 23 | |
| Hosts' CPU for a request, µs | 72, 55, 51 | 86, 66, 74 | |
| With logs that wrap four times: write p99, ms | 5.1, 7,078, 17 | 108, 13,369, 4,391 | |
| Bytes sent for each one written | 4.0, 4.2, 4.0 | 2.4, 3.5, 4.0 | 2.3: missed |
| Eight disks: thousands of 4 KiB writes a second | 59, 49, 45 | 54, 31, 46 | 250: missed |
| One disk at depth 128 | 43, 51, 38 | 37, 48, 49 | 100: missed |
| Sequential writes, MiB/s | 367, 192, 293 | 624, 417, 577 | 2,000: missed |
| Sequential reads, MiB/s | 1,559, 969, 1,482 | 1,243, 1,014, 1,252 | |

### Recorded boots

120 desktops replay boots that were not used in tuning, eight times as fast as they were recorded, on hosts that have never seen the images.

| | Millpond | `before-redesign` | `baseline` | The floor | Ceph |
|---|---|---|---|---|---|
| Write p50, p99, in ms | 1.2, 4.5 | 3.6, 78 | 1.9, 12 | 0.96, 4.0 | 15, 44 |
| Read p50, p99 | 0.23, 1.6 | 0.57, 11 | 0.64, 6.1 | 0.27, 2.0 | 4.2, 14 |
| A desktop's whole wait for I/O, p50, in s | 1.3 | 7.9 | | | 20 |
| Its wait on the way to the desktop, p99 | 2.3 | 10 | | | 21 |
| Network bytes for each byte written | 0.58 | 3.7 | | | 2.2 |
| Drive bytes for each: in the storm; with settling | 1.9; 2.2 | 4.8; 4.8 | | | 3.0 |

The next table has 60 desktops of three images, with `mornings:60:--images=3:--speed=8:--held-out`.

| Morning † | Read p99, ms | Whole wait, p50, s | Wait to the desktop, p99, s |
|---|---|---|---|
| The first | 1.6 | 1.3 | 2.1 |
| After the hosts have restarted, or after a patch | 1.4 (the target is 1) | 1.2 | 1.3 |
| The first, on `before-redesign` | 3.9 | 2.8 | 4.5 |

After a restart hardly any read waits for a node, and `millpond slow` lists only writes. The cache files share the logs' disk, and one write of 4 MiB keeps a host's thread busy for up to 6 ms.

### The synthetic and unordered storms

| p99 in ms | Desktops | Writes | Reads | The floor: writes; reads | For comparison: writes; reads |
|---|---|---|---|---|---|
| Synthetic | 60 | | | | Ceph: 19; 8.4 |
| | 600 † | 2.8 | 1.6 | 1.9; 0.92 | `before-redesign`: 4.2; 2.4. `baseline`: 12; 23 |
| | 1,200 | 4.5 | 1.5 | 2.4; 0.79 | |
| | 1,200, aged by 2 MiB each | 6.0 | 2.6 | | |
| | 1,200, logs that wrap four times | 12 | 2.4 | | `before-redesign`: 11; 8.3 |
| | 1,800 | 9.0, 12, 11 | 2.6, 3.6, 2.9 | 3.9, 15, 22; 0.9, 1.3, 1.0 | |
| Unordered | 60 | | | | Ceph: 27; 10 |
| | 600 † | 4.7 | 3.5 | 3.1; 3.3 | `before-redesign`: 11; 6.7. `baseline`: 4,522; 4,391 |
| | 900 | 6.5 | 4.0 | 7.6; 18 | |

| Synthetic | 1,800 | The floor | 1,200, logs that wrap | `before-redesign`, likewise |
|---|---|---|---|---|
| CPU for a request on hosts; on nodes, in µs | 70; 26 | 44; 18 | 91; 42 | 84; 38 |
| Network bytes for each byte written | 2.1 | | 4.0 | 4.1 |
| Drive bytes for each: in the storm; with settling | 2.1; 4.2 | 2.1 | 4.1; 5.3 | 4.2; 4.6 |

Settling after a storm of 1,800 takes 26 to 40 s. A log that [does not hold the storm](../docs/drives.md#sizing-a-log) loses the gain in writes.

These two runs have four nodes and a `repair_delay` of 1 s. In both the rebuild was still going on when the storm ended.

| Killed | Result |
|---|---|
| A node, 18 s into a storm of 600, with 3.9 GB unsettled in the cluster | Each second's write p99 was 3.5 to 6.4 ms before, and 4.2 to 11 in the ten after. No request took over 37 ms |
| A node and a host, among 900 † | The host's disks served again within 2.0 s |

### Where the time goes at 1,800

- **Waiting for a core.** The storm takes 23 of the 32, and the floor 17. A log's thread runs for 70% of the time and waits to run for up to 20% more, behind
  the hosts that its answers wake. The disk takes only 0.3 ms for a durable write. [The journal](storm-scheduling.md) follows each step.
- **Hosts take half of that CPU**, mostly in wake-ups, sockets and cache misses. Their profile is flat.
- **Destage.** These short storms have small logs, which ask each disk to destage every few seconds. A log of the usual size leaves that to the host, which does it about every minute.

### One disk, and one node

| † | Millpond | Ceph | Target |
|---|---|---|---|
| Sequential write, MiB/s | 567, 587 | 631, 767 | Above Ceph: missed |
| Import | 690, 701 | 484, 805 | Above Ceph: level |
| Sequential read | 1,145, 1,277 | 1,611, 2,246 | |
| Export | 1,170, 1,329 | 351, 673 | |
| Servers' CPU for a misaligned first write, against an aligned one | 1.2 times | | 1.3 |

```sh
bench/compare PEERS --peers head ceph --rows sequential import-export odd-writes --seconds 3 --data-mib 2048 --written-mib 0
```

Three quarters of a slow sequential write is the pools' drive, which syncs twice for each segment. The pools were sparse files, and Ceph's were written beforehand.

One node serves 101,000 to 116,000 uncached 4 KiB reads a second, from a disk that gives 139,000 to 175,000 ([three runs](shards.md) of 0.3.0).
Random writes and cached reads were last compared with Ceph at [0.2.0](performance-0.2.md).
