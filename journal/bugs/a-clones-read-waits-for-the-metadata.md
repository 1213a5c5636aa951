# A clone's read waits for the metadata if its host has missed a move

**Found by.** A model's reading of the project's own notes, then shown on real processes. It is open, and no fix was built.

**How it shows.** A host cannot be reached by the managers while the cleaner moves an image's blocks. Then etcd or every manager
goes down. Reads of the moved blocks wait until they are back, though attached disks should go on. No wrong bytes are given.

**Cause.** The host learns the new places from a notice, or else from the metadata. The old segments are deleted whether or not it
has heard.

**What a fix needs.** Deletion would have to wait for every host that may read the image. One that is cut off would then stop
reclaiming for as long as that lasts.

**Test.** `MovedBlocks.AreReadWithoutAManagerByAHostThatMissedTheMove`, expected to fail.
