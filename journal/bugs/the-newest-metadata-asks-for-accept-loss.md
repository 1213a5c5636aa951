# A disk asked for `accept-loss`, and lacked nothing, once etcd's newest folder was back

**Found by.** Recorded as the cost of [an earlier fix](old-metadata-erases-logged-writes.md).

**How it showed.** etcd started from an old folder, and the operator put the newest back. Disks that had been attached stayed down if the logs had turned over.

**Cause.** The old store leapt, and the drives noted that leap. The newest store lacked it, so it too counted as gone back, and its open epochs as restored.

**Fix.** While a store has gone back unasked and has not been accepted, a drive keeps the note that it had. No disk changes in such a store and
nothing is deleted, so the newest needs no leap, and no `resume-deletion`. A node that runs on still follows in memory, since it has fenced the newest store's terms.

**Cost.** If a role is left running against the manual, or a node had noted the old store before the alarm, the newest store leaps as before.

**Test.** `PutBackMetadata.LeavesNoTraceOnceTheNewestIsBack`.
