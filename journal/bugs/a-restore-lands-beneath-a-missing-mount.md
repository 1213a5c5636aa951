# `metadata restore` wrote beneath a missing mount

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** With a member's volume unmounted, the restore exited 0. The member then asked for the mount, which hid what was restored. `backup --from-stopped` said that the member had no data.

**Cause.** Only the member's start read its note of mounts.

**Fix.** Both commands read it too, and refuse.

**Test.** `test_nothing_is_restored_beneath_a_missing_mount`, seen to fail without the fix.
