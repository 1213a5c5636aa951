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

**Cost.** A break: the second restore of one file needs an option.

**What is left.** The evidence is the old data in the members' folders. If all that take the second restore have lost theirs, nothing refuses. The manual says to give `--attempt` in any case.

**Test.** `test_a_member_that_missed_a_second_restore_of_one_backup_does_not_lead`, in tests/cluster/test_etcd.py. The finder's script now stops at the refusal.
