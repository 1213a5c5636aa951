# A flattening's source went while hosts still read it

**Found by** two independent tests, of the data path and with a checked record, by models.

**How it showed.** A host that reached no manager stopped reading, once the image under a flattened disk was removed. After an erasure of the image's tenant, reads needed a manager.
If they lay partly in a recent write they took 10 s.

**Cause.** A manager gives a frozen layer its new parent, and hosts heard of that only in a later round. The cleaner spares a layer whose change a host has missed, but here it is the old parent that the host needs.
And a read took any missing key for the disk's second one, which it asked for ten times.

**Fix.** The flattening's record names its source until every host above has heard, or is dead. Until then no manager drops, merges or cleans the source or its ancestors, unless the pool needs the room.
The command goes on, and an erasure is refused. A key that is missing below the tail has the chain loaded again, in destage too.

| Option | |
|---|---|
| Mark the source as held | One flag cannot count the flattenings of many clones, and a manager of 0.9.0 would never clear it |
| Count the record as the source's reader | Merges among its ancestors would still not wait for that host |
| Read the flattenings after each census that has a copy | Chosen. Nothing new is stored |

**Cost.** A disk with snapshots ends its flattening one round of the cleaner later, and not while a living host above it is cut off. A manager of 0.9.0 does not wait.

**What is left.** `--cancel` ends the wait. A host counts as told though one of its disks is still opening, whose next read of the source may then need a manager.

**Tests.** `FlattenUnderAClone.*` and `ErasureOfAFlattenedImage.*`. Destage's reload has none.
