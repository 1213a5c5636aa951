# One closed connection cuts a migrating remote VM off

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** The tunnel before the destination's TCP port restarted during a migration. The idle QEMU did not notice, the migration
completed, and the guest was refused its disk: until the source quit, or for good if the source had reconnected and written.

**Cause.** A remote visitor that hung up was taken to have failed. Its hold was suspended, which ended the leave.

**Fix.** It keeps its hold and its leave until `disk migrate` is run again or cancelled.

**Cost.** A destination that was killed looks the same. Until the retry or the cancellation, a second start with the VM's token on that host is let in,
and takes the disk at its first write, as it already did behind a proxy on the unix socket. So "one attempt" is not enforced for
a remote VM. The two make the same requests, and one must be chosen: this needs an operator's mistake, the other only a passing fault.
`Tokens.ASecondRemoteDestinationShouldNeedANewLeave` is expected to fail.

**Wrong turn.** A cancelled destination went on holding the disk. I blamed the condition that a source must stand, but the rule needed
the host's memory of the client, which goes once its parting is committed. It now reads only the record, and so covers proxies on the unix socket too.

**Tests.** `Tokens.ARemoteDestinationOutlastsItsConnection`, `ARemoteDestinationThatHungUpIsOutOnceTheMoveIsCalledOff`.
`ARemoteVmRetriesAMigrationThatFailed` now asks that another token be refused, not the same one.
