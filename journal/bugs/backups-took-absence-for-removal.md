# Backups took absence for removal, and a name for a sound object

Five known issues had three causes.

## An object that is there may have changed

| Option | Verdict |
|---|---|
| Compare each ETag with the content's MD5 | Servers that encrypt give other ETags, so every backup would read everything |
| An object that is newer than the record on it is suspect | Times have whole seconds, and say nothing of a copy that was cut short |
| Open every layer for its packs' ETags | A request for each point of the chain |
| **Keep the ETag that the put gave, and in each record one sum for each lower layer** | Taken. A clone's backup makes 13 requests, not 11: it reads its base's layer, and lists the suspects |

A changed ETag is a reason to read the object, and no verdict, so a copied bucket still serves. Each clone then reads its image once, since only its own next record can note the new sums.
A backup that is resumed reads the packs that it finds, where it used to trust their names.

Rot that the listing hides is found only by reading. One whole pack at each backup would be 96 GB a round for 12,000 desktops, so the share goes by what is stored: an eighth. That hardly reaches a quiet disk, which needs `verify`.
Both leave a mark, and before that a backup went on building on an object that `verify` had named.

## Only a notice removes

[The earlier choice](backups-trusted-names-and-memory.md#removed-disks) compared the bucket with the metadata, and needed a third kind of notice for metadata that had gone back. That failed when the bucket was away.
The record in etcd that was rejected then is now taken. Its two faults have cures: a notice is put whether or not the disk has a point yet, and is kept for a week; and a cluster with no bucket writes none.
Notices are never overwritten, since nothing compares them again, and a late put must not undo a later one. The manager no longer lists every record to find removals.

A site that takes a disk over says so at once, so the old site's removal does not count. The reverse is harder: a rehearsal also restores disks and removes them, and the bucket cannot tell it from a successor.
So a removal at a site with no point of the disk counts only if the reader has the new site's key and the old one has not gone on. Every doubt keeps the disk.
At first the old site's demotion was enough too. But a demotion does not say who takes over, and a rehearsal's notice stays for good: on real processes, `backup rm --removed` after a demotion took every point of a live disk that a rehearsal had once removed.
The price is that a rehearsal which can write, and is destroyed with its disks, keeps them from counting as removed.

## A follower's last pass

`promote` ends the following, but only the start of a transfer looked at that, and not if it was an image's. A pass that was under way could still rename a standby by an older listing, remove it, or finish a point.
A rename ends the attachment that `promote` has just been given. The host refuses that by policy, for which libnbd says "Operation not supported".
Promoting as soon as the standbys appeared showed the finish at the first try, as "another command restored or promoted disk web meanwhile". Now each of a follower's commits expects the following.
With twelve disks, half the time with swapped names, 2 of 13 such promotions failed before and none of 13 after. Neither failure had the first report's words, so that path is known only from reading.
