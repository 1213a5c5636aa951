# Health was `ok` with one or two members of etcd

**Found by.** A comparison of the guarantees with the page on health, by a model. The case of two was found while reading the code for that.

**Cause.** Only a member that was down, or lacked a link, counted against health.

**Fix.** Two members are `degraded`: the stop of either stops etcd. `init` never makes two, but `dev up --etcd 2` and an etcd of the operator's can.

**Still open.** One member is `ok`, as the page on health says, against the sentence in the guarantees. The same line was tried for it, and taken out. It gave the verdict, but `dev up` and `init` make one member by default,
and such a cluster was never `ok` again: `test_logs_that_were_replaced_since_the_backup_vouch_for_nothing`, which replaces one log at a time as the manual says, gave up waiting.
That is the word on which operators and scripts wait before they stop the next node, so they would lose it for their data.

**Test.** `test_health_is_not_ok_with_too_few_members_to_spare_one`. Its case of one member is expected to fail.
