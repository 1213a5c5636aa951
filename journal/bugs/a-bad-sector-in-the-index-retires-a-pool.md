# A pool with a lasting bad sector in its index never took data again

**Found by.** A model's reading of the project's own notes.

**How it showed.** The drive started again every so often, and failed at the same sector, until it was replaced.

**Cause.** Only a write mends such a sector, and the pool wrote nothing, since the sector might yet give the only copy of a segment.

**Fix.** Once every group is whole on other nodes, and the node would be allowed to drop them all, it writes zeros there. Its next start succeeds.
It does so for at most 16 blocks: a long run of zeros would pass for the end of the index.

**With nowhere to rebuild,** it stayed so until 0.8.3. The sector can hide only segments that the pool lacks. So it now reads just those from a partner that is known to be whole, and goes on if all are sound.
Having the partner read all its copies was rejected: the drive's restarts would cut that short.

**After a power cut,** it stayed so until 0.9.0. The partners may then be old copies, and the sector may hold the only entry of a segment. Only a reading of all maps can tell,
and the managers already make one for a pool that was replaced. So a pool that a group was called whole without now asks the same question, and writes once no disk lacks data.
Marking the node as heard was rejected: it would then drop segments that only it has, and that the reading had counted as present.
`BadSectors.APoolWithOneInItsIndexIsUsedAgainAfterAPowerCut` failed without this, and `OneInTheIndexIsKeptIfItMayHideWhatAnOldPartnerLacks` guards the other side.

**Still so.** The pool stays as it is while a group of its own has no other copy.

**Tests.** `RecoveringDrives.OneThatStartsWithALastingBadSectorInItsIndexIsUsedAgain`, `SoIsOneWhoseGroupsHaveNowhereToBeRebuilt`, `ItKeepsThatSectorIfThePartnersCopyOfWhatItHidesIsBad` and `ItWritesNothingOverThatSectorWhileAPartnerIsDown`.

**With the nodes' copy of the metadata,** `SoIsOneWhoseGroupsHaveNowhereToBeRebuilt` failed on one seed of three. A drive's reads wait until that copy has what they rest on, and a listing, or an absent key,
rests on the latest revision. With one node dead, the copy waited for this very pool. The pool now asks for the cluster's record and each group's by key, which were copied long ago. Twelve seeds pass.
