# A copy of etcd's folder from before `resume-deletion` was taken for a restore

**Found by.** An independent test of the fixes to restores, by a model.

**How it showed.** The copy was made between a restore and `resume-deletion`. When it came back later, disks opened at once with older
bytes, and `status` said only that nothing was being deleted.

**Cause.** A restore may have to leap twice, so a store that went back while its own record had deletion stopped counted as restored.

**Fix.** A lineage names its first start. A node that refutes a store whose first start it knew marks it as gone back unasked, and so
does a manager that saw deletion resume in it.

A manager learnt of that resumption only at its next look, up to a second later. The test hid this by waiting for the nodes' own look, and failed once that wait had become short.
So a manager that finds a store it knew to have fallen back, within one leap, now marks it too: `Restore.IsNoticedToGoBackTheMomentAfterItWasAccepted`.

**Cost.** Eight more bytes in a drive's note.

**Test.** `tests/cluster/test_restore.py`: `test_a_folder_from_before_deletion_resumed_is_not_taken_for_a_restore`.

**Tried.** The leap's number will not do, since two restores of one backup may draw the same.

## After another leap

A drive remembered only the last first start. So the same copy passed again once there had been a second restore. And a copy from before the restored store had ever run is the very bytes that
`metadata restore` writes, so no record in it can tell.

**Fix.** Each restore now has a random store id. The manager that first finds it records that id with a random number, and a second leap carries both along. Drives remember the last 24 pairs that they have accepted.
A store of such an id has gone back unasked if it contradicts the drive, or has another number. A manager now also asks the nodes after a leap, before it serves.

**Rejected, on paper.** A list of first starts misses the copy that never ran. A list of store ids alone raises the alarm when one node accepts a short leap and another refutes it.
A mark in the store, once a node has accepted it, is not in a copy from before that.

**Cost.** 392 more bytes in the note's sector, and one more commit after a leap. `etcdctl snapshot restore` with a token that was used before now raises the alarm.

**Test.** `test_a_folder_of_an_earlier_restore_is_not_taken_for_a_new_one`.
