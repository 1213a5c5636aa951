# A quarter of the site, on 40 machines

## The questions

Written before the runs. One machine has no foreign traffic, no real syncs, and a round trip of 50 µs, so it cannot say:

1. Whether tenants' fair queues starve hosts on a network with its own delay, as [short queues did](where-the-time-goes.md#short-queues-starved-hosts).
2. How soon lost desktops write again when a platform attaches them in one call for each machine, and what syncs add to that.
3. Whether recovery fills real links and drives, with logs that hold two minutes and recorded boots among the load.

The whole site runs for ten minutes only if this quarter meets the targets.

A last question, written before the last run: neither of the first runs that placed disks in one call was made to lose etcd's leader, and none reached the rebuild.
What does an election add on real machines, and does the rebuild fill links or drives beside the storm?
