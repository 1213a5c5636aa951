# An image in the trash broke every listing

**Found by** an independent test of the API, by a model. The scan was found by one of limits.

**How it showed.** A desktop took its next image from a disk in the trash, and its origin became "next (in the trash)@…". Listings and its backups then failed on that name. And beside 48,000 snapshots, each plain reset took 101 ms of a manager's thread.

**Cause.** `Disk.origin` is for people, but was parsed and looked up. To get a name that it could look up, a reset scanned every snapshot.

**Fix.** `find_origin` goes by `origin_disk` and `origin_layer`, for resets and listings alike. A next image in the trash is passed over. Origins that 0.9.0 stored in that form are read, and such a clone can still be reset. Only clones of 0.1.0 may need the scan.

**Tests.** `ReusedNames`: after each seeded command an image is renamed or trashed, and a twin takes its name.
