# A member that missed a second restore of one backup led etcd, and later disks vanished

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** One backup was restored, used, and restored again while one member's machine was down. After a power cut all three started. `disk ls` listed
the first try's disks, and the right data was gone from the other two members.

**Cause.** Members must derive the same cluster id without talking, so it came from the file alone. Both restores made one cluster, with two histories. The roll call
ranks logs by term, and the history that was given up had seen more elections.

**Fix.** `restore` refuses to make a cluster in which this member has already run, and names `--attempt`, which goes into the id. Any two majorities share a member, so one of
them refuses. The absent member is then a stranger, as after a restore of another file. A member that has not run since may be restored again, and a cluster of one is not checked.

**Rejected, on paper.**

- Counting the attempts in each folder, with no option. A member that missed one, or was reinstalled, would count otherwise than its partners, and repeating the command would never bring them together.
- A random mark, committed at the first quorum and given in the roll call. A member that runs answers no roll call, and one that was just restored has no mark, so it needs two more rules in the code that decides who votes.

**That was too little.** The next tester pointed out that the manual's one reason to restore is that most members have lost their folders, and with them the evidence. So the day, in UTC,
goes into the id as well, unless `--attempt` is given.

**Cost.** A break: a second restore of one file on one day needs the option. So does a restore on members of which no majority agrees on the date. They wait, and their logs say so.

**What is left.** A second restore on the same day, onto members that have all lost their folders since the first. It is an expected failure of the test.

**Test.** `test_a_member_that_missed_a_second_restore_of_one_backup_is_a_stranger`, in tests/cluster/test_etcd.py. The first finder's script now stops at the refusal. The second's runs within one day, and still shows.
