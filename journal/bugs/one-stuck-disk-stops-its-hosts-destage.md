# One disk that could not destage stopped every disk of its host

**Found by.** Two independent tests, of the log and of races, by a model.

**How it showed.** With two nodes down, a disk wrote sectors of blocks that only they held. A new, empty disk on that host could
not export a snapshot, and then hung.

**Cause.** A batch kept its share of the host's memory for destage while it waited without end. Two batches are the whole share.

**Fix.** A batch that has not read what it needs in 5 s is given up. The disk then sends a batch of 256 KiB, which takes no share
and may wait for ever, and doubles the size with each success. Once its segments are written a batch drops its data, and gives its
share back after 5 s however long the map or the commit take. Of the host's other semaphores, the cleaner's had the same fault,
and worse: an order kept its disk from destaging while it queued behind another disk's. Now it queues first, and ends after the 60
s for which the manager waits. A turn at fetching an image's blocks for other hosts ends after 30 s.
The window for segments waits only for what every disk needs.

**Cost.** A sound disk can wait 5 s for each pair of disks that has just got stuck ahead of it. Under an overload that keeps a
batch's reads over 5 s, that work is lost, and a few small batches follow.

**Test.** `tests/cluster/test_neighbours.py`: `test_disks_that_wait_for_stopped_nodes_let_the_others_destage`. The changes to
cleaning orders and to those turns have no tests of their own.

**What else was tried.** Trying again at full size, with a time limit, never ends on a slow link, and keeps two stuck disks in the
share most of the time. A time limit on writing would throw away every batch of a pool that is merely slow.
