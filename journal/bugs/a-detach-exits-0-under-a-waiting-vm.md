# `disk detach` exited 0 under a VM that waited for its host

**Found by.** An independent test of the core, by a model.

**How it showed.** With the VM's host down, an unforced detach succeeded. The VM then reconnected and wrote.

**Cause.** `check_unused` passes over a silent host, whose attachments its other callers end. A detach ended none.

**Fix.** It is refused, and names `--force`. Ending them would cut off a VM at any restart of its host. At first no tool's attachment counted, so that an import whose host dies can finish. That left the bug for every other tool. Now only a disk that is being imported is passed over.

**Test.** `Attachments.ADetachIsRefusedWhileAVmWaitsForItsHost` and `KnownAbsenceFaults.ADetachIsRefusedWhileAToolWaitsForItsHost`.
