# Disks that nobody writes need no dead node

**Problem.** After a power cut that kills one node, a disk with an open epoch waits for that node's log. An epoch stayed open after its client had left,
and after an orderly stop. So a site that was shut down in good order hung as one that had lost power, three times of three on real processes, and so did every desktop that was switched off.

## Disks that were being written have no sound cure

Take two copies, and logs A, B and C. One node may lose or roll back its storage, and any may be slow.

1. C and etcd stop. Writes go on to A and B, and are acknowledged, as promised.
2. The power fails. B is put back to the moment when C stopped. A starts late.
3. B, C and etcd now hold exactly what they would if the power had failed as C stopped, and A had died.

A rule sees only B, C and etcd, so it does the same in both histories. If it opens the disk in the harmless one, it loses acknowledged writes in the other, in which only B has broken an assumption.
Counts, clocks and a third copy cannot help: C was down, so it has none of them. To outlast one silent node and one old one, a write must be on three, and to go on with one down there must be four.
That costs half as much again in log and network bytes. On three machines etcd waits for the same reason, so curing the logs would spare no operator.
[Two cures](bugs/a-power-cut-that-kills-a-node-needs-an-operator.md) were built and undone. `FatalPowerCut.SoItDoesIfTheThirdLogAndTheManagerStoppedAsTheCopyWasTaken` is this history.
What is left is [one command](start-without.md).

## Ended epochs need no witness

The metadata then says where the records end. An old log can lack some, but cannot hide that.

**At a stop** the host stops each disk's appender, and so its lease, and commits the end. The lease goes first, since the next owner fences nobody. It destages nothing, and waits 3 s at most.
A disk with an unacknowledged record keeps its open epoch: a snapshot's cut may count on that record. The last epoch stays in the record even when it is spent, so the next owner takes the usual path of a takeover.
Without it that owner would expect a boot, and overlook unfinished straight segments.

**After the last client** there were three ways. Only the last was built.

| Way | Against it |
|---|---|
| End the epoch and go on holding the disk. The next request commits a new one | With no epoch there are no renewals, and those tell an owner that it has been replaced. It could answer orders for a disk that it lost hours ago. A morning's first request costs one more commit |
| End it, drop the disk, and stay its owner | A third state, which every order to an owner must know |
| Detach it | `disk ls` shows no owner. The next opening claims the disk, in the commit that opens its attachment |

A detach adds no state, and the simulator already races it against everything. The host first destages while it still serves, so a client that comes meanwhile waits for one commit.
A minute outlasts a VM's restart, and a tool's pause between two runs.

**Who stays.** A disk with a connection, with an attachment in use, or with one that was never opened or whose client vanished. So a storm's desktops, which are attached ahead, keep their warm hosts.
They still wait after a power cut. So does a disk whose log cannot be destaged.

**A wrong guess.** That every attach leaves an attachment. One for a client that comes by name leaves none, and a test lost its waiting disk. Such hosts detach nothing.

**Checked.** `Resting.*`. Three seeds of the simulator in five use a stay of 2 s or less: in 120 seeds, all of which passed, it detached 295 disks and ended 22 disks' epochs. The cost to a morning's storm was not measured.
