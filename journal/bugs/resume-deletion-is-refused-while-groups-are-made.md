# `resume-deletion` was refused, saying that the cluster's record had changed

**Found by.** `test_groups_that_moved_since_the_backup_are_found`, which failed in 9 of 20 runs under load once the command had begun to wait for the logs' fences.

**Cause.** The command took any change of that record since it was given for a second leap, which the operator has not seen. Making placement groups changes it too, and
follows a restore that lacks some nodes. The wait only widened that race. The first guesses, a real second leap and a commit in doubt, were wrong.

**Fix.** It asks the lineage whether a leap has ended since.

**Cost.** None.

**Test.** `Restore.IsAcceptedThoughGroupsAreMadeDuringTheCommand`.
