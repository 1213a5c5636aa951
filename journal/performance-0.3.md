# The figures of 0.3.0

Recorded boots are several times quicker than on Ceph. **The synthetic storm's target is missed:** it is 1,800 desktops on
one machine with p99 within 5 ms, and this machine reaches about 5 ms at 600, in its quiet minutes. Every byte of every
storm was right.

[scale.md](../docs/scale.md) has the runs on many machines and the sizing guide, [../docs/desktops.md](../docs/desktops.md#boot-caches) the later mornings, and
[benchmarks.md](../docs/dev/benchmarks.md) the workloads.

## Hardware and method

One virtual machine runs everything, the client included: 32 AMD EPYC cores, 125 GiB, and one virtual disk with one queue,
under ext4, which all three nodes share. Its hypervisor has other tenants, and p99 follows their load, so **runs differ by up
to ten times**. Each figure below is one run, on a new cluster with two copies. Lists are separate runs.

```sh
bench/storms --floor PEERS/storm-floor.cc --seconds 15 synthetic:900 recorded:120:--speed=8:--held-out
bench/storms --program OLD/millpond --client build/millpond ...
bench/storms --program build/rbd-storm --ceph PEERS/ceph-cluster --ceph-order 16 ...
```

Storms last 10 to 20 s. Millpond is commit a065e83 or a6c2160, and for the two largest synthetic storms 497e579; they differ
in fixes only. `before-redesign` is 86c1b63, which has the speed of 0.2.0. The *floor* is a program that makes a storm's
messages, copies, checksums and writes, and nothing else. Ceph is Debian 12's, with six OSDs, and objects of 64 KiB for the recorded boots
and 16 KiB for the synthetic storm.

![Write and read p99 of the three storms](storm-p99-0.3.png)

## Recorded boots

120 desktops replay boots that were not used in tuning, eight times as fast as they were recorded, on hosts that have never seen the images.

| | Millpond | `before-redesign` | Ceph |
|---|---|---|---|
| Write p50, p99, in ms | 1.3, 5.2 | 2.4, 35 | 14, 55 |
| Read p50, p99 | 0.3, 2.2 | 0.44, 7.7 | 3.6, 15 |
| A desktop's whole wait for I/O, p50, in s | 1.6 | 5.4 | 18 |
| Its wait on the way to the desktop, p99 | 3.6 | 7.5 | 20 |
| Network bytes for each byte written | 0.57 | 3.7 | 2.2 |
| Drive bytes for each: in the storm; with settling | 1.6; 2.2 | 4.8; 4.8 | 3.0 |

## The synthetic and unordered storms

| p99 in ms | Desktops | Writes | Reads | The floor: writes; reads | For comparison: writes; reads |
|---|---|---|---|---|---|
| Synthetic | 60 | | | | Ceph: 27; 10 |
| | 600 | 5.1, 5.2, 12, 26 | 2.0, 2.3, 5.7, 5.6 | 1.9–2.5; 0.9–1.0 | |
| | 600, aged by 4 MiB each | 5.8 | 3.0 | | |
| | 900 | 9.5, 50, 114 | 4.0, 7.9, 15 | 2.4, 2.7, 5.8; 1.0, 1.0, 2.0 | `before-redesign`, in turns: 11, 19, 14; 3.9, 7.9, 14 |
| | 900, logs that wrap four times | 11 | 4.0 | | |
| | 1,350 | 45 | 17 | 2.7; 1.1 | |
| | 1,800 | 4,129 | 4,030 | 4.2; 1.0 | |
| Unordered | 600 | 32 | 67 | 3.6; 4.2 | [`before-redesign`](baseline.md) is seconds behind |
| | 900 | 590 | 598 | 5.6; 6.6 | |

At 900 synthetic desktops the write p99 is no better than that of `before-redesign`, and was worse in two runs of three.

| Synthetic, at 900 | Millpond | `before-redesign` | The floor |
|---|---|---|---|
| CPU for a request on hosts, in µs | 75–79 | 82–97 | 45–47 |
| On nodes | 40 | 43–47 | 22 |
| Network bytes for each byte written | 2.4–2.6 | 4.1 | |
| Drive bytes for each: in the storm; with settling | 2.5; 4.6 | 4.2; 4.3 | 2.1 |

Settling after such a storm takes 18 to 25 s.

## Where the time goes

- **The one disk.** By [`millpond slow`](../docs/monitoring.md#when-guests-are-slow), 70 to 90% of a slow write's time is the log's write. Besides the logs, that
  disk serves 4,000 to 11,000 reads a second, the pools' and etcd's syncs, and logs ten times the size of the floor's.
- **The first second**, when every cache is cold, has a write p99 of 26 ms or more, and so weighs heavily in a short storm.
- **At 1,800** the disk takes about 800 MB/s, with a p99 near 30 ms, until destage begins. Then the cluster falls behind.
- **Hosts fetch 1.6 times the distinct blocks that a synthetic storm needs**, since they fetch ahead on images that they are still learning.

## One disk, and one node

| | Millpond | Peer | Commit and runs |
|---|---|---|---|
| Sequential write, MiB/s | 175 | Ceph 512 | a065e83, one run |
| Sequential read | 1,496 | Ceph 1,386 | The same |
| Uncached 4 KiB reads a second | 101,000–116,000 | The disk 139,000–175,000 | [Shards](shards.md), three runs |

```sh
bench/compare PEERS --peers head ceph --rows sequential --seconds 3 --data-mib 2048 --written-mib 0
```

Random writes, cached reads, misaligned writes, imports and exports were last compared with Ceph at
[0.2.0](performance-0.2.md).
