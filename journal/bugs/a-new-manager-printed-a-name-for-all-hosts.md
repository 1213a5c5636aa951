# A manager that had just started printed a snapshot's name for all hosts

**Found by.** The simulator, on two seeds. No release has it.

**How it showed.** A name from `disk attach d@s --host A` opened on host B, against promise 3d.

**Cause.** During an upgrade such a name must open everywhere, and the command judged that by the level in the manager's view. A new manager has no view until it has heard every node, or has waited for them. So the level was zero.

**Fix.** The command asks for the level as of that moment, which includes the cluster's record.

**Test.** `SnapshotReaders.GetNoNameForAllHostsFromAManagerThatHasJustStarted`.
