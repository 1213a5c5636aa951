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

That left a second restore on the same day, onto members that had all lost their folders since the first.

## A random id

Every flaw came from having members derive one id without talking. They do talk, in the roll call. So a restore now draws its id, and keeps the backup beside its data until that has had a leader.
Members that hear of it fetch the file, and restore it under the same id. From there all is as if each had been restored by hand. `--attempt`, the date and the search of old folders are gone.

| Option, on paper | Verdict |
|---|---|
| Restore as a cluster of one, and have the others join as learners | The first plan. A cluster of one has a quorum by itself, so it needs a mark that tells it from the folder of a smaller cluster, and that mark must go in the same step as the first promotion, which another machine makes |
| Start the others empty, with the same token | Their first entries have the index and term of the restored snapshot, so the leader would send them nothing |
| A restore on one member outranks any data | A member that was restored, and then stayed off while the cluster went on, would undo everything at the next power cut |
| The others fetch the backup, unless most members are of one cluster | Built |

So one member is enough when most are lost, which is the manual's reason to restore. To give up a cluster that is whole, most members must be restored, as before. Restoring all of them still works: the first by name counts.

A restore that is never started [lapses](a-restore-that-was-given-up-wins-later.md).

**Tests.** In tests/cluster/test_etcd.py: `test_a_member_that_missed_a_second_restore_of_one_backup_is_a_stranger`, whose case of wiped members had been expected to fail,
`test_a_restore_on_one_member_displaces_no_majority` and `test_members_with_different_backups_wait_and_one_may_stay_away`.
