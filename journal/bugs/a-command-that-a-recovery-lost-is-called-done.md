# A command that a recovery had lost was called done

**Found by.** The simulator's seed 273: `disk create` succeeded, and there was no such disk.

**Cause.** While too few nodes answer, a command's commit does not wait for their copy. The command then reads the metadata's present state, and waits until that is copied.
etcd was emptied between the commit and that read. The read outlasted the recovery, so the state that was copied was one without the commit.

**Fix.** If the leap has changed since the command began, the asker is told to repeat it under the same intent. Nodes' notes no longer stand in for the copy once there is one,
since a note of a later leap says yes to any earlier state.

**Test.** `RecoveredCommands.AreNotCalledDoneIfTheRecoveryLacksThem`. Two stagings with a second recovery did not fail: the first guess was that commits do not wait just after one.
