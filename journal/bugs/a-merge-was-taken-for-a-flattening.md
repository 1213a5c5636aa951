# A merge was taken for a flattening

**Found by** an independent test of the data path, by a model.

**How it showed.** A disk with a snapshot from before a reset was flattened. Once a later snapshot was removed, its host closed the guest's connection every 2 s.

**Cause.** The copy had two children, and stayed. Merging the removed snapshot made it the disk's parent again, and the host still had the permit for that. The manager went by the permit,
and refused the segments that the merge had absorbed. An owner gives its disk up when a commit fails.

**Fix.** The commit decides: one that touches the old parent's record is judged as a merge.

**Not done.** A refused commit still costs the owner its term, since an earlier try of it may have taken effect.

**Test.** `Flatten.LetsASnapshotBeMergedAfterwardsThoughTheDiskWasReset`.
