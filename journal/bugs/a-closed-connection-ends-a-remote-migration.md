# One closed connection cuts a migrating remote VM off

Open. A fix was built, and taken out again.

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** The tunnel before the destination's TCP port restarted during a migration. The idle QEMU did not notice, the migration
completed, and the guest was refused its disk: until the source quit, or for good if the source had reconnected and written.

**Cause.** A remote visitor that hangs up is taken to have failed. Its hold is suspended, which ends the leave.

**Tried.** It kept its hold and its leave until `disk migrate` was run again or cancelled. But a destination that was killed makes the same requests. So after a failed migration,
a second start with the VM's token on that host was let in, and took the disk from the running source. That breaks the promise of one attempt for each `disk migrate`, and
a test of it had to be weakened. A wrong refusal costs a `--force`, and a wrong admission costs a disk, so the refusal stays.

**Test.** `Tokens.ARemoteDestinationShouldOutlastItsConnection` is expected to fail.

**No fix.** That test and `ARemoteVmRetriesAMigrationThatFailed` send the same requests and need opposite answers. Running `disk migrate` again lets the destination in, as both show.
