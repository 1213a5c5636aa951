# A member that stopped while it rejoined, and one lost disk, ended etcd for good

**Found by** an independent test of restarts and upgrades, by a model.

**How it showed.** One of three members stopped as a learner. After a power cut, another came back empty. There was never a quorum again. `start-without` did nothing and `metadata backup` failed,
so the only way on was an older backup, though the third member had every commit.

**Cause.** A member that rejoins leaves two voters, and nothing could read the data of a member that has no quorum.

**Fix.** `metadata backup --from-stopped NAME` copies a stopped member's folder, runs etcd alone on the copy, and saves that. The file is restored like any backup. So `status` says that the metadata
went back, and an operator who chose an old folder is not left in silence. The waiting members and the failed backup name the option.

**What is not enough.** `--force-new-cluster` alone drops the entries past the log's last note of a commit, which etcd syncs only with the next entry. That lost the last confirmed commit in three runs of three.
So the copy's log is first marked as committed to its end. With 16 writers cut off after 6,500 commits, two files of log and a snapshot, nothing confirmed was then missing.

**What remains.** It takes an operator, and the VMs must be stopped as for any restore. Letting the survivor go on unaided was not written: if the other disk were only not mounted, etcd would have two histories.

**Test.** `test_the_last_member_with_data_gives_a_backup_of_every_commit`. Only etcd 3.4.23 was tried.
`test_etcd_recovers_unaided_from_the_last_member_with_data` is expected to fail.

**Looked at again, on paper,** now that managers wait for the nodes' word. The survivor could go on alone, and the nodes would refute it if it were behind. But two members whose drives are mounted late look just the same.
They would then copy the survivor into folders that their mounts are about to hide, and an ordinary boot would end in two histories. And the nodes do not note every commit. So it stays a wait for the operator.
