# A recovery leaves a running member in the old etcd

Found by CI on a loaded machine: `test_damage_that_most_members_share_is_not_served`, with three members.

**How it showed.** `metadata recover` succeeded on two members. The third ran on with its old data and no quorum, and logged "cluster ID mismatch" for good. So etcd could not have lost another member.

**Cause.** Each member asks the managers whether to start empty, and then judges for itself, which takes several seconds of timeouts while the others stop and start. The manager stopped asking as soon as a majority had been filled. A member whose judgement had come to nothing meanwhile was never asked again. The logs show that it never stopped. Which timeout held it up is inferred from the code.

**Fix.** The manager goes on asking until each member votes in the new etcd or has been seen not to listen, for 30 s at most. Then it logs which to restart.

**Not chosen.** A member could stop by itself when it finds the others in another cluster. That would also cover one that was cut off, but it would stop at some time after the command had returned.

**Cost.** A member that is frozen delays the command's return by 30 s. The metadata is served meanwhile.

**Test.** `test_a_member_that_is_slow_to_stop_is_not_left_in_the_old_etcd` fails without the fix.
