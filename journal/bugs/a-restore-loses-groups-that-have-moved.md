# A restore lost untouched disks if their groups had moved since the backup

**Found by.** Independent tests of the control plane and of the operator's tools, by models.

**How it showed.** After nodes were added, drained or replaced, restored disks gave EIO, and `resume-deletion` had the nodes erase
the only copies.

**Cause.** Groups came back with their old members, and nothing asked the nodes.

**Fix.** After a leap each node is compared with the records once, when it is first heard, and joins every group that it has a
part of. Repair merges the members, and the group is cut back to the last ones added. A node drops no group until it has been
compared, so one that is switched on after `resume-deletion` is safe too. Groups that the backup lacks are dropped, where they
used to leak.

**Cost.** The old members get a copy before they are let go. A retired node that the backup lists must be removed again.

**Test.** `tests/cluster/test_restore.py`: `test_groups_that_moved_since_the_backup_are_found`.

**Tried.** Two ways were rejected on paper. Letting go of members that report no bytes loses a segment committed since that
report. Adding every holder for as long as deletion is stopped never ends, since a node that leaves cannot drop its copy then.
