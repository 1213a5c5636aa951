# Trying an older backup of the metadata spoiled the newer one

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Monday's backup was restored by mistake, and then Tuesday's, with no `resume-deletion` between. A disk stayed down: 1 MiB of acknowledged writes had left the logs.

**Cause.** While deletion was stopped, logs kept the records of disks that the backup lacked. Of a disk that it had, they released all that its record did not name.

**Fix.** No release drops a record from before a leap, and that includes an owner's, since a disk that is tried destages what the newer backup still has in the log. Only a log's own audit does: at once for what had been released before the restore, and for the rest after `resume-deletion`.

**Not chosen.** Giving those records up when the log is short of room. That loses writes unasked.

**What is left.** If guests write enough during the trial to turn the logs over, the newer backup's attached disks need `accept-loss`, though that then loses nothing.

**Cost.** One more read of etcd for each audit. [Writes that wait after a restore](released-records-fill-the-logs-after-a-restore.md) can now do so whichever disks had filled the logs. The room returns within 30 s of `resume-deletion`.

**Tests.** `RestoredMetadata.ThatIsOnlyTriedFreesNoWriteThatANewerBackupNeeds` and `TakesWritesBesideThoseThatItKeepsAndFreesThemOnceItIsAccepted`.
