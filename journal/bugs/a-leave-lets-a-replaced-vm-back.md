# A leave to migrate lets a replaced VM back in

Found by an independent test of the reworked holds, by a model. A VM with a token was started elsewhere while its host
was down. `disk migrate` back to that host let the old copy in as the destination, and its old write landed.

**Cause.** The fix for migrating back erased every entry of a token that had moved. A migration's source and a VM that
was replaced, and may still run, had the same state.

**Fix.** An entry with a witness goes only when that QEMU exits. One without goes at `disk migrate` only if it gave way
in a migration, which `Hold.migration` now says of a hold that is not live.

**Cost.** A replaced VM that its host cannot see needs a new token to return there. A local source must have exited
before the VM migrates back.

**Test.** Tokens.ALeaveDoesNotLetAReplacedVmBack, in tests/unit/host.
