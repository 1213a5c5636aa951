# Trying to break the fixes to backups

Somebody who had not written [those fixes](bugs/backups-trusted-names-and-memory.md) read them, and tried them on two real clusters and a MinIO.

## The earlier scripts

Nine of ten pass unedited: a site's restore with removed disks, the emptied bucket, the lost object, the flattened clone, the namesake tenant, both of Cinder, Object Lock, and the server that ignores conditions.
That of the full bucket still fails, and not for its wording: `expire`, `rm` and `prune` free 0 of 32 MiB.

## Ten trials, aimed by reading

Six showed a fault, each with exit 0.

| Trial | What happened | Cure |
|---|---|---|
| `disk rm` to the trash, `backup restore`, and `trash restore --as old` | Both disks had one first id. A site's restore gave one disk, with the name of one and the bytes of the other | The one in the trash gives its id up, in the commit that begins the restore |
| A rehearsal restores, backs up and removes a disk, and then follows | Its own history outranked the source's, and was removed. No standby, no warning, and `promote` left the live disk out | A site that has removed a disk must choose with `--site`, if another has written on |
| `metadata recover --from`, and `resume-deletion` | Disks made after the file counted as removed. Their standbys were deleted, and `backup rm --removed` would have taken their last copy | A third kind of notice, `lost`, written while deletion is stopped. It lasts until the disk is back |
| `db` is renamed, and a new `db` is backed up and removed | `backup restore db` gave the renamed disk's old point | For one name, the last disk counts, removed or not |
| A pack is deleted during a backup of 192 MiB | The point was listed, and `verify` failed | After several packs, look for them and for the base again. Smaller backups make no more requests |
| A disk is removed at the new site before its first backup there | It comes back on failing back | Open, with a test that is expected to fail. Nothing is lost |

These held: backing up the same snapshot again after its objects were deleted; losing `rounds/` before each of four prunings; restoring one disk under both its names;
and `backup erase` followed by `trash restore` and a backup. A standby also followed two recoveries from one file, byte for byte.

I expected a lost `rounds/` to make pruning write over packs, since rounds' numbers repeat. Merged packs have random numbers, so it does not.

### Options

| Fault | Not taken | Why |
|---|---|---|
| One id | A new id for the disk as it leaves the trash, if its twin is there | The twin may have gone again, and left points with higher numbers that would outrank every later one |
| One id | Always a new id on leaving the trash | Its points would count as removed until its next backup |
| Lost disks | No notice for a disk whose points are all from before the leap | Every recovery leaps, so disks removed later would come back, and their tenants could not be erased |

`lost` is written only if the bucket answers at some time between the recovery and `resume-deletion`. Otherwise such disks still count as removed.

## Random histories

A history is 45 steps, a backup of all, and a promotion or a restore; then 45 more at the second site, and failing back. Every byte of every disk was compared.
The steps were writes, backups, snapshots, clones, flattening, resets, resizes, renames and swaps, the trash, restores, `backup rm`, `expire`, and kills of a manager or a host during backups.
In five of the eight histories the bucket also lost objects, or went back to an old copy. Keys were among those objects in only two.

Of 16 changes of site, 14 gave exactly the disks and bytes. The other two exited 3:

- A standby held a point that had lost a layer. It could never catch up, though the newest point was whole, because the difference was worked out from both chains. Now such a point is no base, and the next is tried.
- The first site's own key had been deleted, so its points did not open, as `promote` said. There one disk also failed with a refusal from its host, `nbd_opt_go: ... Operation not supported`.
  **The cause is not known**, and it was seen once. The follower's last pass overlapped the promotion, and names had been swapped. My guess is that it renamed the disk, which ends its attachment: only the start of a transfer checks that the tenant is still followed.

## A replaced key

The second site followed every tenant, and the first replaced its master key and made a new tenant. `promote` exited 3 and named the disks that it could not open. With the new key, every byte was right.
Until the first backup after `key replace`, only the former key opens the bucket. That is open, and the refusal is plain.

## Not tried

A plain or forced `metadata recover` without `--from`, schedules, namesake tenants beyond the earlier script, hosts as workers, and kills of a restore.
