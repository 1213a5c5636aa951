# Overwrites at the pool's limit

## The problem

[The ledger](room-ledger.md) refused a write that had waited 3 s while the slack was a *sliver*. With 98% of guests' room filled, that refused overwrites in a pool that had garbage, which 0.8.4 did not.
They also waited up to 46 s, and a quiet disk for seconds. `bench/well_filled.py --live 80 --kib 512` shows it: pools of 512 MiB, 14 to 17 MiB to spare, and 64 MiB queued.

I expected a cleaner that could not keep up. A trace showed it idle for most of the time, with no victims.

| Cause | Change (771fa2e9) | By itself |
|---|---|---|
| A sliver only says that under 2 MiB/s a host are freed. A slow cleaner with much garbage looks the same | The rule is deleted. ENOSPC needs no slack, and 3 s in which none has come back | Without the second part, `NorWhileItWorksOffWhatItHasBorrowed` gets ENOSPC |
| The garbage was in the logs. Tails were hurried only above 1/32 of the pool, which was more than all the spare room | In the last eighth, a tail is destaged at a sixteenth of the allowance, and when its disk meets the line | Without it, `NorInAPoolThatIsAlmostFull` gets ENOSPC on both seeds |
| The cleaner slept 2 s after a round with no work | It looks every 100 ms while guests are paced | 20 s to 16.5 s, in one run each, with the allowance lasting 1.4 s |
| The light rate was divided by speed over share, as a guess at the disks on other loops. Writes that had paid already, and stood at the line, drove the share to 1 KiB/s. A quiet disk was then not light | The books count the loops' weights | The quiet disk of that test waited over 20 ms, and now does not |

A wrong guess: I first blamed the quiet disk's wait on its advance, which was renewed before the seen entries were dropped. Mending that changed nothing in the test. It stays, as the right order.

Early destage is off while a node is absent. With it on, `OverwritesWaitForAnAbsentNodeAndAreNeverRefused` failed: the cleaner freed crumbs, so writes trickled on past the repair delay, and a rebuild then took the room.

## Measured

`bench/well_filled.py --warm-up 5 --seconds 12`, old and new in turn, three times each, in memory on an overloaded machine. Every read was right. Old is af828449. Times are in ms.

| Pools, live data, queued | | Quiet p99 | Busy longest | Busy refused | MiB/s |
|---|---|---|---|---|---|
| 512 MiB, 64%, 8 MiB | Old | 11, 5.5, 8.4 | 909, 1,059, 857 | 0 | 19, 19, 21 |
| | New | 11, 9.9, 11 | 853, 833, 726 | 0 | 20, 21, 21 |
| 2 GiB, 80%, 8 MiB | Old | 10, 8.8, 21 | 485, 435, 509 | 0 | 25, 25, 21 |
| | New | 7.8, 6.6, 19 | 382, 337, **542** | 0 | 32, 35, 28 |
| 512 MiB, 80%, 8 MiB | Old | 6.0, 6.2, 6.7 | 7,654, 6,488, 7,238 | 0 | 2.0, 2.1, 2.0 |
| | New | 4.6, 4.8, 5.8 | 6,903, 5,498, 5,801 | 0 | 2.3, 2.2, 2.3 |
| 512 MiB, 80%, 64 MiB | Old | 6.4, 6.0, 5.9 | 13,520, 35,464, 35,125 | 738, 776, 841 | |
| | New | 5.4, 6.0, 8.0 | **30,408, 30,592, 29,929** | 0 | |
| 512 MiB, full | Old | 3.3, 4.1, 5.5 | 2,194, 374, 344 | Nearly all | |
| | New | 3.9, 4.7, 3.9 | 407, 398, 352 | All | |

With 64 MiB queued, the old quiet disk was refused 0, 1 and 7 times, and the new one never. The tool's speed counts that last queue too, so it is left out. The last two rows begin once the pool is full, and their times are mostly the client's pauses.

## What limits the misses

**100 ms at 80%.** A write waits for its queue over the cleaner's speed, so 8 MiB need 80 MiB/s and more. The cleaner copies nearly five bytes for each that it frees. A disk has one order at a time:
2.8 MiB in about 70 ms, of which 37 are copying, 12 the commit, 6 a wait for destage, and the rest deletion. Four disks so copy 160 MiB/s. It would take three times that, from orders that overlap within a disk.

**3 s at the limit.** A host may take only its part of the slack in the second that a view is late, so 14 MiB to spare carry about 5 MiB/s at best. 64 MiB in 3 s would need 21.
Nor is the first true ENOSPC prompt: each host takes a part of what is left, so the last MiB go slowly. Another model filled a pool with fresh data from three hosts, and 8 MiB of queue waited 15 s, against 9.5 s in 0.8.4.
A host cannot tell that pool from one with a slow cleaner. It could if the view had the garbage that is worth freeing, and that is the next step.
At the limit a disk of weight 1 beside two of 1,000 also got 1 KiB/s, since the light rate goes by weight too.

These were one-line trials, and were not committed.

| Tried | 512 MiB at 80%, 64 MiB queued | 2 GiB at 80% |
|---|---|---|
| The allowance lasts 1.4 s at the line, not 6 | 16.5 s | |
| And the cleaner keeps three quarters of the spare room free | 14.9 s | 718 ms and 24 MiB/s, against 359 and 31 |
| And a view counts as 0.6 s late | 12.8 s | |
| Larger orders when few layers have victims | | 40, 21 and 21 MiB/s, against 35, 26 and 25 |
| And the allowance lasts 2.5 s | 16.7 s | 706, 803 and 570 ms, against 326, 517 and 424 |
| Pools do not smooth their writes beside a busy log | | 34 and 34 MiB/s, against 31 and 31. It is there for storms |

A faster pace halves the wait in the tiny pool, and doubles it in the larger one, where the slack then falls to what the cleaner borrows.

## Tenants

A host ignored the logs' boosts while the ledger's share ruled. But logs work them out from hosts' reports, whatever is short, so it now takes any log's (64bac1df).
On real processes at 70%, once each, a tenant with one busy disk beside one with three got 0.25 of the writes before, and 0.48 after. Hosts still get equal parts of the room.

## What is still not deleted

Each was switched off in turn, under 90 of the host's tests of room. And 300 seeds were run with the ledger, to see which paths they still reach.

| | Without it | Why it stays |
|---|---|---|
| Detours | Not tried | 7 seeds ended one. A rollback or a reset is promised not to wait for room |
| Trims that go ahead | 6 tests fail | No seed reached it, and those tests cannot stage their fault on pools that allocate for their logs. A node of 0.8.4, or a file system that copies on write, still does |
| Borrowing the cleaner's reserve | None fails | No seed reached it. A pool that keeps no room back can still lose the logs' room with a node, and its trims must then write pages. So it lacks a test there, and is not shown to be needless |
| The overdraft of small zeroings | 2 fail | They must go on in a full pool |
| Asking the nodes for their room | 1 fails | 6 seeds reached it. Writes must go on with no manager |
| Destaging within 5 s under a large debt | None fails | Many small tails are none of them long |

The files about room (`room*`, the gate, costs, headroom, gaps, space, detours, zeroing, the spare space, the limit, and the disk with its destager and stack) had 2,919 lines, and have 2,930.

Known issues 28 and 29 need one disk to be served from another's log, or by a new owner from a log that cannot be emptied. In 33 a patch and its entry outweigh two blocks that compress to nothing. None is small.

## The manager's memory in the soak

It rose from 74 MiB in the third quarter to 105 in the last. It is no leak. A heap profile over about 45 days grew by 4.8 MiB:

| | MiB | Bound |
|---|---|---|
| Former values and changed keys, in the copy of the metadata | 2.4 | 32 MiB, and 320,000 keys |
| The feed of changes for the nodes | 1.3 | 16 MiB |
| Not attributed, and small items | 1.1 | |

Those are sized for the largest storm, and eight desktops do not fill them in 200 days. The bounds are by reading, and no run reached them.
The rest was one step of 27 MiB after ten minutes, when the database of a lone member of etcd is fetched and checked. The allocator kept its copies. They are now given back (6f56eb91).
In the next run every figure levelled off, the manager's narrowly: 74 and then 80 MiB.
