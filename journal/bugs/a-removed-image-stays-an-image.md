# A removed image with one clone left stayed in every cache file

**Found by.** An independent test of the pool and its caches, by a model.

**How it showed.** With its snapshot and all but one clone removed, it was still listed and warm on every host after 130 s.

**Cause.** An image's record was erased only after its layer. That is never merged while both the golden disk and a clone lie on
it.

**Fix.** Every 15 s a manager also erases the records of images that no snapshot names and that have at most one clone.

**Cost.** It follows changes to snapshots, and, while a removed snapshot is still an image, to disks.

**Test.** `tests/unit/host/images_test.cc`: `ARemovedSnapshotIsAnImageUntilOneCloneIsLeft`.

**Still open.** With two clones or more the blocks stay, as the page on the boot cache says, against the sentence in the guarantees. No code was tried: those clones still read the blocks, and a site that removes
a snapshot after cloning it would boot from the nodes after each restart of a host. The test above expects that part to fail.
