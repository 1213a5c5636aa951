# A tenant's limits did not hold the readers of its snapshots

**Found by.** An independent test of tenants, by a model.

**How it showed.** With `--disk-iops 100`, the tenant read a snapshot 30,000 times a second. The manual gives that limit as the way to bound what a tenant takes of a host.

**Cause.** Limits were part of an owned disk, and a snapshot's reader has none.

**Fix.** Each host has one limiter for all connections to one disk's snapshots, so more connections or snapshots gain nothing. The script now gets 102 reads a second.

**A wrong first try.** A printed name outlasts a rename, so it opened its snapshot whatever tenant it named. I looked the tenant up by its layer's number, in a list of tenants. Hosts may not list those, and every snapshot then failed to open.
Now the name's tenant counts, and a name that is not the disk's present one must have the layer's tenant.

**Cost.** An opening reads one more record, and a connection one every 2 s. An export of a limited tenant's snapshot is held to that limit too.

**Test.** `test_snapshot_limits.py`.
