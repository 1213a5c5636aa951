# Snapshots of shrunk disks escaped the quota

**Found by.** An independent test of tenants, by a model.

**How it showed.** A tenant filled a disk, took a snapshot, and reset the disk by force to a tiny image. With a quota of 8 MiB and one snapshot a disk it kept 140 MiB, of which 0.1 counted.

**Cause.** The count had only each disk's present size.

| Option | |
|---|---|
| Store the largest snapshot's size in the disk | Every way to add or remove a snapshot would have to keep it right, and disks that have already shrunk would lack it |
| Keep every snapshot's size in each manager | An entry for each of a site's 360,000 snapshots |
| **Follow the snapshots, and keep one size for each disk** | Kept. A disk's snapshots are listed again only when it shrinks, or changes snapshots while it is smaller than one |

Growth up to the largest snapshot now costs nothing, or a rollback would be refused for room that it already has. That commit expects the snapshot, so a racing removal cannot free the same room twice.

**Cost.** A manager's first count reads every snapshot once. Not measured.

**Test.** `Tenants.ADiskCountsAsTheLargestOfItselfAndItsSnapshots`, 300 random steps against a model. `EveryWayToGrowMeetsTheQuota` now grows a disk by another's snapshot, since its own are counted already.
