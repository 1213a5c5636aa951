# A VM's disks came back from different runs

An independent test of backups, by a model, found it. The site was lost while the larger disk's point was on its way. `promote` gave the log of run 2 and the data of run 1, and expiry had removed the point that fitted.

**Cause.** Points did not know their VM.

**Fix.** Each scheduled point names its mates and their snapshots' numbers. Restores, standbys and expiry go by the newest whole instant. Two slow disks might never have sent the same run, so a disk now waits for its mates, unless their backups are failing. That makes a small disk's lag that of its VM. The VM is read just after the snapshots, so one that stops in between gets no mates for that run.

**Test.** `History.GivesAVmItsNewestWholeInstant` and `ScheduledVms.AreBackedUpInStepUnlessOneIsFailing`.
