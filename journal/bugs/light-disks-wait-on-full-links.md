# Light disks wait on full links and CPUs

**Open.** The target is a p99 of 20 ms.

**Found by** the drills `narrow-nodes` and `narrow-uplinks`, and [runs on too few cores](../light-disks.md).

**Cause.** Where the network has a deep buffer, a light disk's request waits behind all that busy disks have under way. Hosts keep that to about 0.1 s, and cannot go below one record for each disk.

**Tried.** A [steady window](hosts-share-a-full-link-unevenly.md) halved the wait in `narrow-nodes-3`, and was kept. Aiming it at 15 ms was built too, and run on seed 1:

| Light disks' p99, ms | Writes | Reads |
|---|---|---|
| `narrow-nodes-0.8` | 61 | 59 |
| `narrow-nodes-3` | 229 | 88 |
| `narrow-uplinks` | | 327 |

One record for each busy disk is already 24 ms of the first two drills' links, and 160 ms of the last's. So disks would have to be paced below one record, by delay.
A bound of 25 ms [starved them on real machines](../congestion.md#on-the-real-machines), where delay has other causes. Nothing new was tried for full CPUs.

**Test.** `LightDisksOnFullLinks.ShouldPassTheQueueInTheNetwork` is expected to fail.
