# A refused `accept-loss` said that it may have been carried out

**Found by.** A reading of the journal, by a model.

**How it showed.** The command named a snapshot to remove first, and exited with 3.

**Cause.** A host takes the disk before it can see what is lost, and any failure after taking a disk counted as a beginning.

**Fix.** For this command the beginning is the end of the log's recovery, which accepts the loss. Until then the disk was down, and is down. A commit whose outcome is unknown is left open by its own code.

**Test.** `KnownCommandFaults.ARefusalToAcceptALossIsPlain`, which was expected to fail.
