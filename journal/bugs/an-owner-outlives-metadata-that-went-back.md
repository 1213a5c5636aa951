# A VM that ran while etcd went back lost its later writes, and its disk got two writers

**Found by.** An independent test of the fixes to restores, by a model.

**How it showed.** Only etcd restarted, from a copy made before the VM started. After `resume-deletion`, with health `ok`, the VM's
writes were still acknowledged. Another host opened the disk and read older bytes.

**Cause.** A leap raises terms only in etcd. An owner finds out at its next commit, and a successor fences only the logs of the
epochs that the record lists. The old record listed none.

**Fix.** When a node hears of a new leap, its log reads every disk's record and fences the terms below it. A disk that has a lease
and no record is fenced too. The logs do this, and not the host, since the host may be paused or reach no manager.

At first `resume-deletion` did not wait for that, so an owner whose logs reached no manager went on beside a new one. It now has every log fence and wait out its
leases, and is refused unless so few are missing that they can acknowledge nothing.

**Cost.** Each drive lists all disks for each leap, and again at `resume-deletion`. A running VM is cut off at the alarm. Its writes are
acknowledged until then, as in any outage of etcd, and are kept for as long as the newest folder may be put back. `resume-deletion` needs the nodes to run.

**Test.** `tests/cluster/test_restore.py`: `test_an_owner_that_the_old_metadata_lacks_is_shut_out`, and
`PutBackMetadata.IsNotAcceptedWhileAForgottenOwnerCanStillWrite`. That one first failed to stage its fault: one fenced log
is enough to stop an owner that hears it, so the owner must be cut from the third as well.

**Tried.** Fencing every term below the leap's first count needs no read, but a disk that is made after a leap counts from the start.
The first version watched the directory of the log's thread, which is never filled.

**Why those writes cannot be kept.** Disks are promised to go on while etcd is down, and until a manager has compared it with the nodes, an etcd that has gone back looks like one that is down. So some writes are acknowledged.
They lie on top of maps whose roots only the lost commits had. Replayed onto the older disk they would give contents that no guest ever saw. It takes old or empty disks on most members at once, or an operator's `start-without` for an old one.

That argument was checked, and covers less than it said. If the old metadata knows the owner's epoch and nothing has been destaged since, the writes are kept: `PutBackMetadata.LosesNoLoggedWriteOfAnOwnerThatItKnows`.
If it lacks the epoch, the logs may still hold every write. But only the lost commits said which logs, and whether a rollback or a reset came in between. A replay could thus give wrong bytes, and was not built.
`ShouldLoseNoWriteOfAnOwnerThatItLacks` is expected to fail.
