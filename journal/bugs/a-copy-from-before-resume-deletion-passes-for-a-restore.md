# A copy of etcd's folder from before `resume-deletion` was taken for a restore

**Found by.** An independent test of the fixes to restores, by a model.

**How it showed.** The copy was made between a restore and `resume-deletion`. When it came back later, disks opened at once with older
bytes, and `status` said only that nothing was being deleted.

**Cause.** A restore may have to leap twice, so a store that went back while its own record had deletion stopped counted as restored.

**Fix.** A lineage names its first start. A node that refutes a store whose first start it knew marks it as gone back unasked, and so
does a manager that saw deletion resume in it.

A manager learnt of that resumption only at its next look, up to a second later. The test hid this by waiting for the nodes' own look, and failed once that wait had become short.
So a manager that finds a store it knew to have fallen back, within one leap, now marks it too: `Restore.IsNoticedToGoBackTheMomentAfterItWasAccepted`.

**Cost.** Eight more bytes in a drive's note. A copy from that window still passes for a restore if another leap has been made since.

**Test.** `tests/cluster/test_restore.py`: `test_a_folder_from_before_deletion_resumed_is_not_taken_for_a_restore`.

**Tried.** The leap's number will not do, since two restores of one backup may draw the same.
