# After `accept-loss` a snapshot had other bytes under the same name and identity

**Found by** an independent test of restores and backups, by a model. A snapshot was still in the log when the logs were lost, or when the metadata was backed up. After `accept-loss` it and its
clones read zeros with no error, and the next incremental backup restored to a mixture that no disk had held. Before `accept-loss`, opening or exporting it waited without end.

**Cause.** Accepting a loss moved each cut back to the last record that the logs had, and left the snapshot's record alone. A hole in the middle of the tail did the same. Those who waited for
a snapshot's destage looked at the disk's obstacle, and not at its loss.

**Fix.** The host refuses the acceptance while any snapshot, or any other disk, reads a layer whose cut would move. The refusal names them, and the other snapshots of their groups. The words of the loss
name the disk's own, so `status` and `check` do. Opening one fails, with the cause.

**Rejected,** on paper. A mark on the layer: the disk itself must go on over that layer, the cleaner would have to carry the mark through merges, and earlier releases would ignore it.
Removing the snapshots unasked: their clones would have to go too, and they can be too many for one commit.

**Cost.** One more step for the operator. `accept-loss` reads all layers, disks and snapshots if a cut would move. No format changes. A host of an earlier release still accepts such a loss.

**Tests.** `LostSnapshots.*`. `Checking.TheLossOfARemovedImageCanBeAccepted` had demanded the wrong bytes of a clone, and is now `TheCloneOfARemovedImageThatIsLostGetsNoOtherBytes`.
