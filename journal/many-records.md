# What many records cost

`bench/many_records.py --disks 3000`: a quarter of the brief's site, with 30 snapshots of each disk, three managers, three members of etcd 3.4, and files in memory.
The machine was shared, at a load of 40 to 80 on 32 cores, so waits are inflated. 0.9.0 was optimised, and the new program built at `-O1`. They ran in turn. CPU is of all members, less their idling.

| | 0.9.0 | Now | Target, at the full size |
|---|---|---|---|
| After a power cut: the first command; then `status`, s | 27.6; 20.7 | 26.4; 2.6 | 15; 2 |
| etcd's CPU for that, s | 351 | 114 | |
| etcd's CPU for one manager's start, at 6,000 and 90,000 snapshots, s | 2.7 and 45; 3.3 and 45 | 3.2 and 43; 3.5 and 32 | 12 times |
| The peak of a member, and of a manager, MiB | 2,358 and 596 | 1,399 and 393 | 4 GiB together |
| `metadata recover`, s; etcd's CPU | 68; 145 | 27; 49 | 60 |
| The longest opening, while a node returns that missed 45,000 snapshots, s | 4.6; 0.9 | 1.3 | 1 |
| etcd's CPU for that, s | 417; 27 | 15 | |

Two figures are two runs. The second of "now" had only the fix to paging.

With one manager, the test that found [the square](bugs/a-start-cost-the-square-of-the-records.md) gave 3.8 s of CPU at 15,000 records, and 42 s at 153,000. On 0.9.0 its author had 124 and 139 s for those.
With three, a single manager's start is hardly cheaper at this size. My guess is that the others then do the listings.

## What is left

The full size was not run. If the costs are now in proportion to the records, the first command, the recovery and the memory all miss their targets there.

- Of the 26 s to the first command, 25 pass before etcd answers a manager. How much of that is etcd's own start, and how much `FirstCheck`, was not measured.
- A start reads every record about eight times, by the code: `FirstCheck` at one member, `Comparison` at three, and `Follower::load` and `protect_all` at two each.
  The last could record that it has finished, and the first three could share one reading.
