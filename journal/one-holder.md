# One holder for each disk

An independent test of backups, by a model, found that the bytes of a named point were always right, and the choice of point often was not. Nobody recorded which site held a disk.
Each reader guessed, from its own site, its keys and what had become of other disks. The root was that a rehearsal could write under the real disk's id.

Now a copy makes no backups, and one function (`restore/judge.cc`) gives the verdict from a disk's own points and notices. A model of the rule came first, and `random_sites_test.cc` is its port to the product's functions.

| Choice | Taken | Why not the other |
|---|---|---|
| Where a notice names the point that was taken | In `OVER`, which 0.9.0 reads as true | 0.9.0 skips a name with an eighth number, and sites upgrade one by one |
| Where a disk keeps its generation | In its own site's entry of its ancestry | A new field of disks and snapshots would have to be written by hosts. A site of 0.9.0 does not read that entry, so it may tie with one that has given the disk up, and then wins |
| One disk, restored under its name at another site | A copy with the same id, which `promote DISK` takes over | With a new id, whoever restores the most urgent disk first and the tenant next would have two disks in the bucket for ever. The API gives a new id, since a tenant cannot take over |
| A promotion by mistake | A demotion withdraws it, if the earlier site still holds the disk | Every later backup of the first site would have asked for `--site` |
| A copy that was removed before a late takeover | Stays removed, as in 0.9.0 | The design dropped this. But the late takeover is now the upgrade step, and would have brought those disks back |
| `backup create --all` beside copies | Fails for each copy | Leaving them out would let a nightly script exit 0 with no backups, after an upgrade |

## What it costs

A site that restored for real without `--take-over` gets no backups of those disks until it adds that. `backup create` and `status` say so.
The site that has taken over no longer prefers its own history when it restores: while the first site still has the disk and a later point, it asks for `--site` as any other does.

## What is left

A takeover counts once its notice is in the bucket, which takes seconds. `promote --as-is` and `promote DISK` read no bucket, so they can tie with a takeover that has no point yet. Readers then ask.
That random test does not run the managers' transactions or the receiver. `test_random_sites.py` does, on two real sites, with no images or wrong clocks.

A VM's disk that is taken over at its whole instant leaves the lost site's later point uncovered, so readers ask. Putting that point in the takeover's ancestry would end that, but a returning site would then take it for sent, and name no unsent writes. It needs a field of its own.
