# The token of a QEMU that has exited stays suspended

Found by an independent test of the reworked holds, by a model. A failed migration could not be retried to the same
host. After a crash, one read on another host made the token useless everywhere. A disk did not follow its VM from a
source that was killed.

**Cause.** The witness's exit only suspended the hold. A suspended hold cannot use a leave, counts as a source, and is
taken by any opening elsewhere.

**Fix.** The hold is erased, as a process's is. It is suspended first, which ends a visitor's leave.

**Cost.** It does not help a client with no witness. Letting a suspended one use a leave could let an old VM in, so
remote clients keep the first and last symptom, with tests that are expected to fail.

**Test.** Tokens.AQemuRetriesAMigrationThatFailed, OneOutlastsItsQemusCrashAndAReaderElsewhere and
ADiskFollowsItsVmFromAQemuThatIsKilled, in tests/unit/host.
