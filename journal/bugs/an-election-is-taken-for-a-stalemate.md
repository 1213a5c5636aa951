# A member of etcd took an ordinary election for a stalemate

**Found by.** A run of CI, in which `Members.AnOldDiskOutvotesNoCommit` failed. The run before, of the same source, had passed.

**How it showed.** After a restart of all three members, the one that was furthest behind started from its own disk, and did not rejoin as a learner. The commit was kept.

**Cause, by reading.** A member now starts between two that cannot reach each other, and hears only the better. It decided that from one hearing in which both were candidates, as they also are just before one wins.

**Fix.** It takes that way only if it still finds them so 10 s after it first did. A cut between two members therefore costs 10 s more.

**Test.** The same one, unchanged. Before the fix it failed 2 times in 120, and afterwards none in 600. It is a race, and has no certain staging.
