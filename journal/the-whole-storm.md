# The whole storm, for ten minutes, through the loss of a rack

## The questions

Written before the runs. One machine holds the site's 12,000 disks only at one request each in 7 s, so it cannot say:

1. Whether 9,000 desktops keep their rate for ten minutes, with logs that wrap, snapshots and the cleaner, while a rack of nodes, a quarter of the hosts and etcd's leader are lost. This version has run for 330 s at a quarter of that.
2. What breaks only at that size, and where the time goes.
3. Whether the changes that were chosen on one machine gain between machines, and whether any of them feeds itself there.

The scripts are first tried on nine small machines.

A fourth, written before its run on nine small machines: do [tripwires](tripwires.md) shorten a recorded boot's wait between separate kernels, where the round trip stays?
