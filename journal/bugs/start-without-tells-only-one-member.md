# `metadata start-without` exited 0, and etcd stayed down

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** Two members were started a second apart, and the command was run at once. The second went on waiting.

**Cause.** The command waited for members that were starting only until any one had answered.

**Fix.** It goes on trying each for its 5 s. So it now takes that long if a member is stopped or already runs. One that starts later needs the command again.

**Test.** `test_start_without_also_tells_a_member_that_is_still_starting`. Its first form passed without the fix, since `dev start` returns only after the member answers.
