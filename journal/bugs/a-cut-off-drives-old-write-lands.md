# A cut-off drive's old write landed

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A VM lost a disk, and another client wrote it. After `disk attach --libvirt --vm`, the old drive reconnected, and its waiting write landed on the other's.

**Cause.** The command is meant for a new drive, and checked nothing. The old one opens the same name from the same process.

**Fix.** If the VM still has a drive of that name, its memory must fit the disk, as a save's must.

**Test.** `test_a_drive_that_was_cut_off_gets_its_disk_back_only_unchanged`.
