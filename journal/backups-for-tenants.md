# Backups that a provider can sell

A month's trial as a provider showed that a tenant could make backups and not get them back, that nobody paid for the bucket or read it, and that schedules took each disk of a VM by itself.
Designed by a model. Only the chosen designs were built.

## A tenant's restore

| Option | Verdict |
|---|---|
| A call that returns when the disk is whole | A large disk outlasts any HTTP client's patience, and a manager's restart loses it |
| An index of points in etcd | 144,000 records, and one more memory of the bucket that can be wrong |
| **A job in etcd, done by the follower's worker. Pages come straight from the bucket's listing** | Taken. A page opens only its own points |

A point is the tenant's if its record has the tenant's id. The page's cursor is the name of the tenant's own last point: an object's name would show a namesake's disks.
The job has the tenant's number, and the commit that makes the disk checks it.

## A full bucket

| Option | Verdict |
|---|---|
| An object of ballast, deleted to make room | MinIO let 106 MiB into a quota of 40, so no ballast is large enough |
| Delete any point that has no child | Wrong: a merged layer names its removed base's packs, and the listing then shows that base as a leaf |
| **Delete whole series** | Taken. No layer uses packs of another series |

So `expire` alone still cannot free a bucket that takes no put at all. A merge that finds no room no longer stops the pruning's deletions.

## Expiry

It opened every record, only to find the clones of the points that were to go. Layers' names tell which points lie on those, so now one clone of each is opened. A schedule opens the disks that have a new point.
The cache dropped everything when full, so a pass over more than it holds never hit. It now drops the entry before the new one, which a pass in the order of names needs last.

With 144,001 points in a store in memory, opening all took 144,146 requests. One disk's expiry now takes 450, and the pruning after it 308.
On MinIO, with 12,001 points, `backup rm` of one disk took 4.0 s with its pruning.

Names are still listed whole. To avoid that needs a marker for each image and each renamed disk, and a lost marker would give a wrong answer.

## Freezing

Only root on the VM's machine reaches the agent, and the host does not run as root. So libvirt's service polls its host for orders.

| Who remembers that a guest is frozen | Verdict |
|---|---|
| The manager | Its death leaves the guest frozen |
| A file on the machine | A migration or a save in those seconds leaves it behind |
| **A mark in the VM's live XML** | Taken. It is set before the freeze, removed after the thaw, and goes where the memory goes |

Real processes showed two faults of my first version. A manager that had just started did not know the host yet, so it took the snapshots unfrozen: it now asks again.
And a handler outlives its connection, so a dead service's poll swallowed an order: each is now offered until the service names it.

The tests' guests have no agent, so a script answers for `virsh domfsfreeze` and `domfsthaw`. No real agent has been tried.
