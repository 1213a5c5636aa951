# Snapshots of several disks

## The problem

A snapshot is one commit by the disk's owner, and a VM's disks may have several owners. Their cuts must
be one instant, and the snapshots must appear together even if the manager dies.

## What was chosen

Each owner lends its cut to the manager, which commits them all in one transaction. Only this design was
built. These were rejected on paper:

| Option | Why not |
|---|---|
| Each owner commits its own, and a failure removes the rest | A dead manager leaves half a group |
| Each owner commits a nameless cut, and the manager names them all | The cleaner may merge or thin a nameless layer at once |
| The same, under provisional names | Every listing must hide them, and something must sweep them up |
| Hold back acknowledgements instead of pausing writes | A read could see a write past the cut, and the guest could act on it on another disk |

An owner that hears no more changes its own record. The manager's commit compares that record, so it has
then either been applied or never will be. No clock is trusted: the cuts are one instant because every
owner says that it was still paused when told to resume, which was after all had paused.

Locking is a step of its own, before the pause, so a host that is dead or slow to commit pauses nobody.
The price is that an owner commits nothing for a while after a manager dies. That was 5 s, and the simulator found a leaving client held up by it.
Now the manager repeats its first step every 0.4 s, and an owner gives up after 2 s of silence. The limit of 24 disks
comes from the size of one etcd transaction.

In 400 seeds of the simulator, owners took up 816 shared cuts, and forestalled a manager 24 times.
