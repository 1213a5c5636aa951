# A removed image with one clone left stayed in every cache file

**Found by.** An independent test of the pool and its caches, by a model.

**How it showed.** With its snapshot and all but one clone removed, it was still listed and warm on every host after 130 s.

**Cause.** An image's record was erased only after its layer. That is never merged while both the golden disk and a clone lie on
it.

**Fix.** Every 15 s a manager also erases the records of images that no snapshot names and that have at most one clone.

**Cost.** It follows changes to snapshots, and, while a removed snapshot is still an image, to disks.

**Test.** `tests/unit/host/images_test.cc`: `ARemovedSnapshotIsAnImageUntilOneCloneIsLeft`.

**With two clones or more** the blocks still stayed in the files, against the guarantee. Such an image now gets a new id, which makes hosts erase them, and is kept in memory only.
The cost is that its clones boot from the nodes, or from other hosts, after a host's restart. The same test covers it.
