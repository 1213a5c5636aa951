# Metadata that came back old made the logs erase acknowledged writes

**Found by.** An independent test of the fixes to restores, by a model.

**How it showed.** etcd started from an old folder, and the alarm was raised. The operator put the newest folder back, as the manual
says. Every disk that had been opened since the old copy had lost the writes that were still in the logs.

**Cause.** The leap raises each disk's term in the old records. A log's audit then took every epoch that those records lacked for
superseded. Only disks with no record at all were spared while deletion was stopped.

**Fix.** While the metadata has gone back unasked and deletion is stopped, an audit releases nothing. No disk is open then, so the
logs cannot fill.

**Cost.** One more read of etcd for each audit.

**Test.** `tests/cluster/test_restore.py`: `test_logged_writes_outlast_a_start_with_an_old_folder`, and
`tests/unit/logstore/reclaim_test.cc`: `AStoreThatWentBackUnaskedSupersedesNothingUntilItIsAccepted`. The first test of a folder
that is put back had detached its disks, so it had no tail to lose.

**Tried.** Leaping only at `resume-deletion` would also spare that `accept-loss`. It was not built: managers would have to serve
`status` and that command from a store that they do not trust, with no node registered.
