# A pool with a lasting bad sector in its index never took data again

**Found by.** A model's reading of the project's own notes.

**How it showed.** The drive started again every so often, and failed at the same sector, until it was replaced.

**Cause.** Only a write mends such a sector, and the pool wrote nothing, since the sector might yet give the only copy of a segment.

**Fix.** Once every group is whole on other nodes, and the node would be allowed to drop them all, it writes zeros there. Its next start succeeds.
It does so for at most 16 blocks: a long run of zeros would pass for the end of the index.

**Still so.** The pool stays as it is while a group needs it: if there is no other node to rebuild on, if it is unheard because its partner had restarted too, or if it has had the
bad sector since before a restore. The sector may then hold the only copy.

**Tests.** `RecoveringDrives.OneThatStartsWithALastingBadSectorInItsIndexIsUsedAgain` and `ItWritesNothingOverThatSectorWhileAPartnerIsDown`.
