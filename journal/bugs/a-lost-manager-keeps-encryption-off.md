# A manager that was gone kept encryption off

**Found by.** An independent test of upgrades, by a model.

**How it showed.** One of five machines was lost, its node and host were removed, and the others were upgraded. Disks stayed plain until an operator edited every manager's configuration.

**Cause.** A manager that has not answered may be old, and only cut off. It would then clean a pool whose blocks it cannot read.

**Fix.** The cluster's record now keeps such a manager out, so it need not be waited for. After five minutes of silence it is passed over, if most managers and every node and host are upgraded.
Without that majority, one upgraded manager that is cut off could shut out all the others. The keystore and the level are one commit, and no level is reached in this way before it.

**A wrong guess.** That recording the level was enough. A cluster from 0.6.0 has no checksums yet, and the record then kept its old format. The test showed that.

**Cost.** If the last old manager is down for five minutes, there is no way back from then on.

**Test.** `ClusterLevelOfThreeManagers.RisesWithoutOneThatIsLongGoneOnceMostRun`.
On real processes, once, a manager of 0.6.0 was frozen through the upgrade and the conversion. Thawed, it served nothing, and all data read right.
