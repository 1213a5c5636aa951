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

## The refusal could leave no way on

An independent test of that fix, by a model, reset a disk that still had an owner to a snapshot that was then lost. `accept-loss` asked for that disk's removal, and its removal for `accept-loss`.

**Cause.** A host remembered a disk that it could not open only if the image's log lacked room, not records. So it neither tried again nor let the disk be discarded unopened.

**Fix.** Both are treated alike. The test is `AnOwnedDiskThatWasResetToOneCanBeResetAgain`. The test of the removed image now also checks the refusal's words and the recovery, as that reader asked.

**What remains.** Two disks that were reset to each other's snapshots, while both were still in logs that are then lost, refuse each other for good. That needs a way to discard a disk that is down, which was not tried.
The fix stays, since the old outcome there was wrong bytes. That was [mended later](a-disk-that-is-down-cannot-be-removed.md). A refused `accept-loss` also exits 3, although it has changed nothing.
