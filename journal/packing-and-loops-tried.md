# Packing, loops and handovers, tried on real processes

A model that had written none of it tried 0.8.0's changes, from 9e229ec3 to 04958952, on a crowded machine with the files in memory.
It found no lost write and no wrong byte. One run of twelve still fails its judge: see the first finding.

A run's hosts are too small for a second loop. So the runs with moves used a build, not kept, whose hosts have three loops of two disks,
and `LoopOptions::steer` drawing at random. Seed 806 had the real balancer instead, with `busy = 0.01`.

## Runs of tests/promises

Logs had 4 to 16 MiB. Requests are those judged for promise 6. Faults include struck commands and upgrades.

| Seed | Options | Requests | Faults | Moves between loops | Violations |
|---|---|---|---|---|---|
| 801 | From 0.6.0, `--empty` | 73,449 | 121 | 0 | None |
| 802 | From 0.7.0, `--empty` | 56,049 | 94 | 0 | 205 of promise 3, one of 4, one of 4b: finding 1 |
| 803 | `--racks` | 48,546 | 55 | 0 | None |
| 804 | `--empty` | 68,178 | 86 | 4,855 | None |
| 805 | Passing faults, late orders, hosts apart, damaged caches | 72,315 | 82 | 6,962 | None |
| 806 | | 40,972 | 75 | 38 | None |
| 807 | `--racks`; slow drives, passing faults and those of racks | 29,611 | 39 | 3,394 | None |
| 808 | From 0.7.0; power cuts | 8,255 | 61 | Not counted | 6 of 3d: finding 2 |
| 809 | `--storm 30` | 22,714 | 40 | 4,973 | None |
| 802, 808, 810 | From 0.7.0, after finding 2 was mended | 108,449 | 234 | 4,293 | None |

## Other scenarios

These were scripts, not kept, whose libnbd clients compared every read with a copy in memory. In the first two, six clients wrote, trimmed,
snapshotted, cloned, rolled back and changed hosts. Nearly half their blocks were made to compress to about 2,048 bytes, or hardly at all.

| Scenario | Size | Result |
|---|---|---|
| Upgrades from 0.6.0 and 0.7.0, rolling or by one power cut; one with 3 copies | 5 runs, 575,261 requests. 34 power cuts or freezes during conversion, 8 during wiping. Two nodes wiped, and 1,776 bits flipped in one pool | Right. `check` clean, and no plain text in any node's or host's file |
| Migrations and handovers under power cuts, once with destage held to 3 MiB/s | 2 runs, 261,709 requests, 194 migrations, 11 `host drain`, 6 `node away --domain` | Right |
| Five disks flat out under fio's verification, with the default loops, group snapshots and kills | 578,000 requests, 4 moves | Right |
| A node and a host's cache put back to copies from before conversion; backups made across it | Once | Right, and wiped again |
| Upgrade of a pool filled to ENOSPC with random bytes | Once | Right. It was converted once a tenth was trimmed |
| Goodbye with large writes unanswered; overlapping writes, read before and after a detach or a kill | 1,458 writes | Right |
| A host of 0.7.0 frozen, removed, and thawed after conversion | Once | Its writer is cut off. Its reader of a snapshot gets EIO, and its log says to upgrade |

## Findings

1. **The judge takes a cancellation that came too late for one that worked.** In seed 802, in seconds:

   | Time | Event |
   |---|---|
   | 0.164 to 0.276 | `disk migrate --cancel` runs, and exits 0 |
   | 0.172 | The destination sends its first write |
   | 0.277 to 0.283 | The source's last trim is acknowledged. From 0.301 it gets EPERM |
   | 0.402 | The destination's write is acknowledged |

   `Ownership._unwelcome` concludes from that trim that the destination was cut off. Its later writes are then violations, and so are a snapshot and a backup that hold one.
   But the two never wrote in turn, and promises 1 and 2 held. By the code, `give_way` commits first, and the source may write until its host hears of that.
   A cancellation in between finds nothing to undo. That is an inference from the record: it was not repeated, and 0.7.0 has the same order.
   To excuse it in the judge would also excuse a cancellation that is ignored. Better that `--cancel` says when the disk has already moved,
   or that the source's writes pause during the commit. The first was built in ea65aada. The judge now excuses only the one write that was under way at a cancellation that said so.
2. **`--upgrade-from` with 0.7.0 left `open_by_name` on**, though the judge assumes that it is off. Mended. It was first blamed, wrongly, for finding 1 too.
3. **The judge of promise 4c checked nothing once blocks were packed.** ec4439ae mended that, and 49f0c4aa tests it on a real file. The first six runs were before.
4. **After every process is killed, disks that had an owner do not open while one of three nodes stays away. Not mended.** 0.7.0 does the same, and it is
   by design: two restarted logs may be old copies. But the assumption "Progress" in the guarantees asks only for two nodes, and `status` says to wait for a destage.

## Mistakes

- The wrapper of the runs lost their exit status, so the two that failed passed for clean until their reports were read.
- Four more upgrade runs failed because their clients opened by name, which an upgrade from 0.6.0 turns off and a lost disk forbids.
  Another hung in the script with a node down, which gave finding 4. None is counted.

Not tried: promises 10 and 11, which need an idle machine; real drives; a host with over 32 disks.
