# A small write while the logs were not mounted lost the block's older sectors

**Found by.** An independent test of the fixes for late mounts and unreadable blocks, by a model.

**How it showed.** Nodes started without their logs, which held a clone's patches. The guest wrote another sector in 32 of those
blocks. With every log back, 224 sectors gave EIO for good.

**Cause.** Only the pool's own thread knows that a segment is hollow. Destage reads through the shards, which gave its blocks as
damaged. After six tries it gave the patch up, and with it the block under it.

**Fix.** Before it gives a patch up, destage reads it from the pools themselves, and goes on only if they have read every copy and
found it wrong (`require_proof_of_loss`). Otherwise the write stays in the log, and `status` names the block.

The same work found that a new patch over a hollow block could not be read, since salvage asked for the block first. A read that
the patch covers now needs nothing else.

**Cost.** Such a disk cannot destage or detach until one log is back, and its guest stops once its tail is full. If the logs are
gone for good, a write of the whole block ends the wait, provided that it falls into the same batch. The waiting write is in the
logs that stand in, so the real ones must be put back one at a time.

**Test.** `tests/unit/host/absent_patches_test.cc`: `AreKeptWhileTheLogsAreNotMounted`,
`ANewOneIsReadThoughTheBlockUnderItWaitsForItsLog`, and for the way out `DoNotStopDestageOnceTheirBlockIsWrittenWhole`.

**Tried or rejected.** Having shards give hollow blocks as unreadable: every guest's read of data that is truly lost would take 30 s
to fail. Guests still get EIO at once, which writes nothing down. A check for blank members of the group was written and taken out:
`AreKeptWhileThePoolsAreNotMounted` passes without it.

Drives whose log and pool are both unmounted have [their own entry](unmounted-drives-pass-for-wiped.md).

**Not settled.** On real processes a guest's read of data in such a log was seen to get EIO at once. I staged it for a test that would be expected to fail, and
it got no error there: `AbsentPatches.AndWholeBlocksGiveNoErrorWhileTheLogsAreNotMounted`. What differs is not known.
