# A migration's destination got EIO while its disk was down

**Found by.** `tests/promises`, in its first run with a restore of the metadata.

**How it showed.** A disk was down until `accept-loss`. A guest that had opened it as a migration's destination got EIO on every read,
against promise 6. A disk can also be down only until a log comes back. Other clients are refused the opening, and wait.

**Cause.** The destination reads through the owner, which tried to take the disk up and failed with the code of a damaged block.

**Fix.** The owner answers that the disk is unavailable, so the read waits. No cost.

**Test.** `Takeover.AMigrationsDestinationWaitsWhileTheDiskIsDown`.
