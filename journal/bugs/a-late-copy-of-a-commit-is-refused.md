# A late copy of a commit that was applied is refused

**Found by.** The simulator, with seed 1086 at d3337898. No data was harmed.

**How it showed.** A paused manager woke with a copy of a host's snapshot commit, which another manager had applied. It answered that the host "may not do that without a new layer".

**Cause.** There were two.

- To save a read, a manager checks a commit against the records that it expects, if it still remembers them, and reads the rest. Here the disk's record was from before the commit and the new layer's from after it.
  Such a mixture will do to pass a commit, since the store compares every record. It will not do to refuse one.
- A sender threw at a refusal even when an earlier copy had gone unanswered. A second copy can be refused with good reason, as when `host allow --remove` comes between the two. That says nothing of the first. This was found by reading.

**Fix.** Before it refuses, a manager checks again, with every record that the commit names read at one revision that is sure to be current. A late copy then fails its comparison like any other. A commit that passes costs no further read.

A sender treats a refusal after an unanswered copy as it does a failed comparison: it shuts out the earlier copy, looks for it in the history, and reports the refusal only if it was not applied. If it may not even shut that copy out, it says that the outcome is unknown.

**Tests.** `Credentials.ALateCopyOfASnapshotsCommitFailsAndIsNotRefused`, `MetaTest.TheRefusalOfASecondCopyDoesNotHideThatTheFirstWasApplied` and `MetaTest.ACommitCountsAsRefusedOnlyOnceNoCopyCanBeApplied`.
