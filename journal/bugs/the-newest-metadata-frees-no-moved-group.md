# Once etcd's newest folder was back, nodes kept the groups that had left them

**Found by.** An independent test of the fixes to restores, by a model. It came with [sparing that folder a leap](the-newest-metadata-asks-for-accept-loss.md).

**How it showed.** A drained node kept most of its data, and the pool never emptied.

**Cause.** While the old folder ran, repair gave the pools its leapt versions of the groups, and they stored those. A pool drops a group only on a record that is at least as new as what it holds.

**Fix.** Repair rests while the metadata has gone back unasked. It had no business moving copies by that map anyway.

**Cost.** No copy is rebuilt until the operator has chosen.

**The same elsewhere.** A pool that mended a bad block in that time stored the leapt version for that one group. Mending and `check` now keep the version that the pool has.

**Tests.** `PutBackMetadata.LeavesNoCopyBehindOnceTheNewestIsBack` and `MendingUnderOldMetadata.*`.

**Tried.** On paper: letting a pool drop a group whatever version it holds from a later leap. That version is what stops a slow drop from erasing a group that has come back.
