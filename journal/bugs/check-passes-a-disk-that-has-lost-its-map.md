# `check` passed a disk that had lost its map

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a restore of the metadata a disk could not be read, and about one `check` in a hundred exited 0.

**Cause.** The audit looks twice, so as not to report what a cleaner has just deleted. It kept a finding only if both looks gave the
same words, and those held the layer's revision, which a failing merge raised every 2 s. So a finding that was not confirmed counted as
refuted. Two more ways led there: the layer was merged into its child between the looks, or one look could not tell who reads the segment.

**Fix.** A finding is dropped only on a look that shows its absence. The audit goes on looking at a layer, or at the one that absorbed it,
until each finding is confirmed or gone. After eight looks it reports what is left.

**Cost.** `check` exits 1, and says why, if cleaning overtakes its reading of one map eight times in a row.

**Tests.** `MapAudit.NamesADiskWhoseLostMapIsInARecordThatKeepsChanging` and `MapAudit.NamesADiskThatAbsorbsTheLossAtAnyMoment`.
