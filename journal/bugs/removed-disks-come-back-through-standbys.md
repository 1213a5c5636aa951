# Removed disks came back through standbys

An independent test of backups, by a model, found it. A restore that was given up made its disk count as living for good. A standby whose points had been freed was promoted. And `promote` failed for ever once a followed tenant had been erased.

**Cause.** An unfinished disk corrected its site's notice, and only disks with points were judged.

**Fix.** A standby never undoes a removal. One with no points is judged by its notices, and with none of those it is named and not promoted. Keeping every notice for ever was the other way, and would have slowed each backup. An empty tenant ends its following.

**Test.** `test_a_restore_that_is_given_up_leaves_its_disk_removed`, `test_a_removed_disk_is_not_promoted_once_its_points_are_freed` and `test_a_tenant_that_was_erased_fails_no_promotion`.
