# The token of a QEMU that has exited stays suspended

Found by an independent test of the reworked holds, by a model. A failed migration could not be retried to the same
host. After a crash, one read on another host made the token useless everywhere. A disk did not follow its VM from a
source that was killed.

**Cause.** The witness's exit only suspended the hold. A suspended hold cannot use a leave, counts as a source, and is
taken by any opening elsewhere.

**Fix.** The hold is erased, as a process's is. It is suspended first, which ends a visitor's leave.

**Cost.** It does not help a client with no witness. Letting a suspended one use a leave could let an old VM in, so
remote clients kept the symptoms until 0.5.0.

**Test.** Tokens.AQemuRetriesAMigrationThatFailed, OneOutlastsItsQemusCrashAndAReaderElsewhere and
ADiskFollowsItsVmFromAQemuThatIsKilled, in tests/unit/host.

## Remote clients

- **The retry.** A suspended hold may use a new leave if it came as a visitor and a source stands elsewhere. No old VM is in that state, since the
  source's opening would have taken its hold. If the source reconnects between the attempts, the entry keeps its migration, so that the next `disk migrate`
  drops it. Erasing the failed visitor's hold was rejected: it may be the VM itself, out of reach, and could return after others had written.
- **The old host.** A source that hangs up may only have lost its proxy, so the visitor must not take its hold. It takes only the disk, as a
  failover would, and the source can have that back by asking. The first write still needs a manager. My first try moved the disk and went on
  asking the old host for reads, whose address it had kept.
- **The token**: see [the proxy before the TCP port](a-proxys-restart-ends-a-hold.md#before-the-tcp-port).

**Test.** Tokens.ARemoteVmRetriesAMigrationThatFailed, ADiskFollowsItsVmFromARemoteSourceThatIsKilled and ASourceWhoseProxyRestartsHasItsDiskBack.
