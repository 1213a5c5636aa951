# Managers waited for ever for drives that had no note

**Found by.** The simulator, in three of 10,000 seeds of 7f1fc1aa. It was known issue 60.

**How it showed.** Power failed in a new cluster's first second. Afterwards every node ran, and nothing was served.

**Cause.** Until the nodes have a copy, a manager's start goes by their notes. A new drive registered before it had written one, and a blank note counts as silence, since it cannot be told from a damaged one.

**Fix.** A drive with no note writes one before it registers. That costs its first start one read and one write.

**Test.** `FirstStart.ADriveHasItsNoteOnceItIsListed`.
