# A drive that was erased at its two ends counted as wiped

**Found by.** An independent test of drive faults on packed data, by a model.

**How it showed.** `unwiped_nodes` was 0, and thousands of plain blocks were on a drive that had been added again.

**Cause.** An empty index passed for an empty drive. Nothing zeroed the unused part of the index or the end of a log, and a log counted as
wiped before its chunks were pre-written.

**Fix.** Only a new sparse file starts as wiped. Anything else is read through and zeroed, with those parts.

**Cost.** A new block device is read once in the background, and counts as unwiped meanwhile.

**Tests.** `Store.WipesWhatADriveHeldBeforeItWasFormatted` and `Wiping.LeavesNothingOfWhatADriveHeldBeforeItWasFormatted`.

**What remains.** A pool that 0.8.0 has marked as wiped is believed.
