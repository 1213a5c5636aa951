# A drive that awaited its mount was called failed

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `status` said "its drive has failed" and "replace the drive" of a sound drive that was not mounted.

**Cause.** Only the waits for a blank log or pool were told from failures. The node also made the drive's folder before it looked at its mounts, which left that folder under the mount point, or by reading failed with another error.

**Fix.** `status` says that the node waits for its file system, and does not count it as failed. Mounts are checked first. The manager goes by words that nodes of 0.8.2 send too. A node with no other drive still exits, and shows as down.

**Cost.** None.

**Test.** `test_a_failed_drive_can_be_unmounted_and_then_waits_for_its_mount`.

**What went wrong.** The fix split the check of mounts from the writing of their note. A member of etcd then only checked, and so never waited. An independent test found that, and it calls `note_mounts` now. `test_a_member_waits_for_the_mount_that_it_last_ran_on` covers it.
