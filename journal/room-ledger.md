# One ledger of room

## The problem

With 64% of a pool live and health `ok`, a quiet disk's writes took half a second beside four busy ones. Writes waited for room in one first-come queue, which knew
neither weights nor quiet disks. In a pool that hovered at its limit, each sliver of room restarted the 3 s before ENOSPC, and writes waited for 27 s.
And an acknowledged write could lose its room in three ways: to another file on the file system, to the cleaner, or by waiting so long for its number that the host forgot it.

## Rules

| Rule | Where | Test |
|---|---|---|
| **A record takes its worst-case room in the moment that it is numbered** | `Disk::append` | `ReservedRoom`, `LastRoom`, `TrueRoom.SlowLargeWritesDoNotOverrunThePool` |
| **It is held by its host [until the logs have it](bugs/room-is-given-twice-while-records-are-late.md)** | `AdmissionGate::note_logged` | `LastRoom` |
| **A pool has allocated the room that its log's records need** | `Store::allocate_for_log` | `ReservedRoom.OutlastsFileSystemsThatFillAtAStroke` |
| **The cleaner does not shift data into that room** | `Headroom::allows` | `HeadroomTest.SurvivorsThatKeepGoingOneWay...` |
| **Busy disks share the room by their weights, and a quiet one does not wait** | `RoomLedger::steer` | `CleanedPool`, `ReservedRoom.AQuietDisk...` |
| **No write is refused while room is being freed.** It [replaced](overwrites-at-the-limit.md) the rule about slivers below | `RoomLedger::refuses` | `CleanedPool.NorWhile...`, `CleanedPool.ADeepQueue...` |

Repair already left the logs' debt free, and imports write as guests do. `ReservedRoom` checks throughout that no destage lacks room for 5 s.

## The share

A host's allowance is still its part of the view's slack. The ledger sets a speed at which that lasts, and grants it to `Credits` as a log does, so the lowest share rules.
To turn a speed into a share it measures the *demand*: the room taken for each credit that a unit of weight was offered. That covers the number of busy disks, their weights, all loops, and
compression, with no list of disks. There is no grant until disks exceed the speed, and none a second after the last has waited.

| Option | |
|---|---|
| A place at the front of the queue for light disks | Not built. It needs a second notion of light, and busy disks would still share by depth |
| The share alone | Built first. Good at 64%. In pools of 512 MiB at 80% the quiet p99 was 470 ms: the cleaner's copies count twice for a moment, and took the slack to -14 MiB |
| A fixed allowance for 2 s after the line closes | 150 ms. What was already unseen often exceeded it, and the allowance can also fall below that while it is still positive |
| An advance for any disk, with the share near zero | A sequential writer slipped in and took some of the zeroings' reserve. Two tests of full pools failed |
| **An advance of an eighth of the margin**, for disks that have not waited for a second | Kept. It is renewed only once there is real room again |
| Let a write that has waited for seconds skip the share | Not built. Deep queues would then set the speed, reach the line, and get ENOSPC with room to spare |
| **Refuse such a write only if the slack has been a sliver for 3 s** | Kept at first. A sliver is too little for the least pace, and at most half the zeroings' reserve |

## Measured

`bench/well_filled.py`: three nodes and one host, in memory, on a busy machine, one run each. Four disks keep 32 writes of 64 KiB in flight. Times are in ms.

| Pools, live data | | Quiet p50, p99, longest | Busy p50, longest, MiB/s |
|---|---|---|---|
| 512 MiB, 64% | Before | 23, 58, 58 | 507, 1,233, 15.7 |
| | After | 0.4, 2.4, 6 | 392, 1,010, 19.9 |
| 512 MiB, 80% | Before | 144, 1,047, 2,814 | 5,998, 8,256, 1.7 |
| | After | 0.6, 1.5, 2 | 5,757, 9,064, 1.8 |
| 2 GiB, 80% | Before | 13, 22, 26 | 331, 444, 24.9 |
| | After | 0.6, 7.6, 11 | 330, 443, 25.8 |
| The same, with 12 disks and writes of 4 KiB | Before | 6.4, 10, 13 | 116, 301, 12.4 |
| | After | 0.4, 11, 27 | 100, 289, 14.5 |
| 512 MiB, 82%, with 8 writes of 2 MiB each | Before | 0.5, 3,966, 6,066; 80 of 91 refused | 114, 20,088; 1,293 of 1,300 refused |
| | After | 0.4, 30, 1,191; none refused | 4,017, **46,081**; 103 of 153 refused |

The first three pairs are from before the light rate was divided among loops. Until then the 12 disks passed as light and met the line, and their longest wait was 3.2 s.
A small pool keeps an eighth for its cleaner, so 80% of 512 MiB is 98% of what guests may fill.

**Two targets are missed.** No write was to wait over 100 ms at 80%. A busy disk waits for its queue divided by its speed, and 8 MiB at 26 MiB/s take 0.3 s. Only more cleaning helps:
in a trace the cleaner was not flat out, and kept half of the spare room free.

And a deep queue still waits long where the cleaner keeps freeing more than a sliver: 64 MiB at under 2 MiB/s, in the last row. That is inferred from the speeds, and not traced. A wider sliver would
refuse those writes, and also those at 80%, whose slack peaks at 9 MiB. Telling the two apart needs the pool's garbage in the view. Waiting was preferred to a needless ENOSPC.

## Allocating for the log

| Option | |
|---|---|
| Allocate pools whole | Not built. Pools of 0.8.4 may be larger than their file systems, so an upgrade would refuse guests |
| Allocate a whole log's size | Not built. It doubles what an empty cluster takes |
| **Twice the log's debt and 64 MiB, up to the log's size; at least 1.5 times the debt** | Kept. It misses only a file system that fills at a stroke just as a quiet log takes over 64 MiB |

Beyond 1.5 times the debt, it [leaves a file system its last GiB](room-and-cold-data-tried.md#an-upgrade-filled-a-shared-file-system).

## What was not deleted

The plan was to delete detours, trims that go ahead, and borrowing. They stay, because a log can still be left with no room:

- A node of 0.8.4 allocates nothing for its log, and a disk that it has left stuck must open after the upgrade.
- A file system that copies on write, or is thinly provisioned, does not honour an allocation.
- Room on a node that is lost is lost. Kept room covers that, and borrowing covers equal pools that keep none. Nothing covers a survivor that is full already.

A bound on the debt, by what the pools could take after the worst loss, would close the last case. On paper it lets one small full pool throttle a cluster of large ones, and stops guests early while etcd is away.
So the code about room grew: from 2,550 lines to about 2,670, in the 27 files that deal with it. Trims that go ahead, and the export of a disk on a detour, are about 300 lines that can go once 0.8.4 is no longer upgraded from, if the other two cases may wait for room.

## A changed test

`OwingLogs` got its writes stuck by outrunning the news of a full file system. The share now slows them enough that they fit, so six tests failed in their set-up. They now write the same 20 MiB while no manager answers, as
`DeadTails` does. What they assert is unchanged.
