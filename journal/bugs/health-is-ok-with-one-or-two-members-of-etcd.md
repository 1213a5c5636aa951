# Health was `ok` with one or two members of etcd

**Found by.** A comparison of the guarantees with the page on health, by a model. The case of two was found while reading the code for that.

**Cause.** Only a member that was down, or lacked a link, counted against health.

**Fix.** Two members are `degraded`: the stop of either stops etcd. `init` never makes two, but `dev up --etcd 2` and an etcd of the operator's can.

**One member** stayed `ok` at first. The same line was tried for it, and taken out. It gave the verdict, but `dev up` and `init` make one member by default,
and such a cluster was never `ok` again: `test_logs_that_were_replaced_since_the_backup_vouch_for_nothing`, which replaces one log at a time as the manual says, gave up waiting.
That is the word on which operators and scripts wait before they stop the next node, so they would lose it for their data.

The line is now drawn by machines, counted by the hosts in the addresses of the member, the nodes and the hosts. With three, there is somewhere to put two more members, so health is `degraded` and says how.
With fewer it is a warning, and [no default](one-drive-has-all-the-metadata.md) gives such a cluster any more. The manual had no way to add members. An empty member already joins a running cluster as a learner. Following the new steps showed the one thing missing: `invite` issued no first certificate.

**Tests.** `test_status_warns_of_a_lone_member_of_etcd`, `test_health_is_not_ok_with_two_members`, and `test_three_machines_with_one_member_are_not_ok_until_two_are_added`, which follows the manual's steps, and fails on 0.6.0.
