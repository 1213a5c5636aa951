# A command that exited 1 had changed its other names, or detached a disk

**Found by.** A comparison of promise 7 with the manual, by a model.

**How it showed.** `disk rm a nobody b` removed two disks and exited 1. A refused `disk import-diff` left its idle target detached.

**Cause.** The status was the worst of the names' own. An import detaches its target to see whether it has changed, even in the trial before any data is moved.

**Fix.** A command that fails after one of its names has taken effect exits 3, and says so. The manager gives an import's target back to its host after the trial and after a refusal;
if it cannot, the status is 3. At first a trial passed though its host had failed to take the disk back, and a later refusal exited 1:
`KnownFaults.TheTrialOfAnImportLeavesItsTargetAttachedThoughTheHostFails`. `rm`, `reset` and `rollback` already leave a disk with its owner until their commit.

**Cost.** Such commands exit 3 and not 1. An import into an attached disk attaches and detaches it once more.

**What remains.** While a host too old for detours is in the cluster, `rm`, `reset` and `rollback` detach first, and can lose a race after that.

**Tests.** `test_one_bad_name_does_not_stop_the_others`, `test_a_refused_backup_changes_nothing`.

**Rejected.** All names or none: the manual promises that each is tried. A trial that does not detach: a changed disk would be refused only after the whole import.

**Two more ways,** reported by a model. `clone` and `image warm` exited 1 if their output was full or closed, and now exit 3 (`test_a_change_whose_result_cannot_be_printed_is_no_refusal`).
And an import's target was given back to its owner even if that was dead, and so stayed detached. It now goes to a live host (`Adopting.ADiskWhoseOwnerIsDeadStaysAttached`).
