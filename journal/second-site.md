# Restores and a second site

Designed by a model. Only the chosen design was built, and its speed has not been measured.

## Where a point is written

The first plan reused `disk import-diff`: fill a temporary clone, and adopt it in one commit. Reading that code showed what it would cost a follower.
Each clone counts against the tenant's quota, needs renewing, has a key of its own, and is reaped 20 s after an interruption, so a large disk would begin again.

So a point goes into the disk's own writable layer. The record names the snapshot of the last whole point, and promotion lays a new layer on that.
Nobody else can see the partial layer, because `add_attachment`, `add_snapshot` and `begin_incarnation` refuse a standby disk.
Each point has its own incarnation, so a writer that has been replaced can neither write nor finish. A restore is the same, followed by promotion.
Progress is noted after 32 MiB, and then at doubling distances of up to 8 GiB.

## Which point is the newest

| Option | Why not |
|---|---|
| The latest time | Clocks differ, and a first site that is only cut off goes on backing up |
| The highest count of promotions | A rehearsal at a third cluster would draw the standby after it |
| Ancestry, and a follower ignores its own site's points | After a return, the second site would follow the point that the first had abandoned |

Each snapshot carries, for each site, the last point that it goes on from. A site settles a fork by the count of promotions only if one branch is its own.
Any other fork fails that disk until an operator names a site.

## What is not done

A tenant is followed by one host, which needs the cluster's key. Each disk takes its own calls, 64 disks at a time in a restore; only look-ups, demotion and promotion are in bulk.
The simulator's random runs have no standby disks: `tests/unit/host/standby_test.cc` stages their faults one by one.

## A chosen site gave an old point

`--site` is given for the disks whose history has forked, but it took that site's last point for every disk. One that had gone back to the first site, and been written there, came back without those writes.
The test of an empty cluster showed it. The choice now follows the history on to any site that took over from that point.
