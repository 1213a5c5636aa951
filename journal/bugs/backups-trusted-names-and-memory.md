# Backups trusted names, and what they remembered of the bucket

## The problem

Tests from outside found nine ways in which a backup exited 0 and a restore then lost a disk, gave the wrong one, or could not open it. They are of two kinds.

| Kind | Cases |
|---|---|
| Something about the bucket was known once, and believed for ever | That a key was stored (the bucket was emptied). That a base with a record has its packs (one was lost). That the server honours `If-None-Match`. Which tenants there are. Which keys a chain needs (a flattened clone names no image) |
| A name or a time stood for an identity | A renamed disk whose name was used again. Two points of one name. A tenant's namesake. Two snapshots of one second. A removed disk, of which the bucket was never told |

## A backup looks for all that it needs

| Option | Cost, estimated for 12,000 desktops with 12 points each | Verdict |
|---|---|---|
| `backup create --full`, and a scheduled `verify` | None | Until somebody acts, backups still exit 0 and do not restore |
| List all layers and packs, shared by the jobs that are running | Some 450 pages for each of 47 batches | Grows with the square of the site |
| Ask for each layer and its packs | 24 requests a backup, and more with retention | Too many |
| **A folder for each disk's objects, and the folders of its chain in each record** | Measured: a clone's backup makes 11 requests at most, not 6 | Taken |

A point that is not whole is no base, and the worker already knew what to do without one: the next base, the image first, or none.
I first meant to write a broken image anew. That leaves every earlier point of every clone broken. But a backup that is begun again with the same plan comes to the same names,
so taking the broken record's id puts back just the lost objects, and mends all that lies on them. Writing anew remains for a layer that pruning has merged.

The worker must open its base's record, whichever site wrote it. So it now gets the tenants' keys that the bucket has, as a follower's host did, and keeps them for one backup.
Damage within an object is still found only by `verify`.

The test of the server is a second conditional put of an object that is there. In the manager it would have been made once for many jobs, and so be remembered again.

## Ids

| Option | Verdict |
|---|---|
| A restored disk keeps its id | Logs, caches and keys go by that id, and the same site can restore a disk that it has removed |
| **It keeps it in a field, `first_id`** | Taken, for tenants too |
| Tenants are the same if they share a disk | A site that has taken over, and has backed up only a new disk, would count as a stranger |

Points go by their snapshots' numbers. Two things would let those go back. A restored disk would count from one, so it counts on from its highest point. Metadata that goes back forgets snapshots, so the leap moves that counter too.

A removed image has no record, and its point was named by its layer's id, which such metadata gives to other contents. Keeping the identity in each clone's origin would not help clones that exist already.
So the name is mixed with the leap. After a recovery such an image is stored once more.

## Removed disks

| Option | Verdict |
|---|---|
| A list of the disks that there are | One that is late, or lost, leaves out live disks. It needs a tenant's key, and an erased tenant has none |
| A record in etcd for each removal, until the bucket is told | Misses a point that becomes whole as its disk goes, and leaks once there is no bucket |
| **A notice for each removed disk, from comparing the bucket's listing with the metadata** | Taken. Without a notice the disk comes back, which loses nothing |

Only the notice of the site with the newest point counts. While deletion is stopped a missing disk is noted as lost, not removed, since old metadata lacks disks that nobody removed: see [what broke these fixes](../backups-tried.md).
What remains: after a promotion, and before the new site's first backup of a disk, removing it at the old site marks it as removed. A restore names what it leaves out, and `--with-removed` takes it.

Expiry went by name too, so a new disk could push out the only points of one that had been renamed. Now no disk's points count for another's, and `backup rm --removed` frees those of removed ones.

## Later tenants

Refusing at `promote` would tell the operator on the day of the disaster. Following needs each new tenant's key, so the second site keeps the first one's master key, wrapped by its own, while it follows every tenant.
`promote` looks once more, and refuses if a tenant's name is taken. The record of a following now lasts until its promotion is complete: before, a repeated `promote` forgot a tenant with no whole disk yet.
