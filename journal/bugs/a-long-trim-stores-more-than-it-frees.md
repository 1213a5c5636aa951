# A long unaligned trim stored more than it freed

**Found by.** Recorded during development, and staged in the simulated world.

**How it showed.** In a full pool, such trims took room past the reserve.

**Cause.** A long trim is never refused if it frees a block for each of its ends. The freed blocks may be packed to almost nothing, while each end completed a snapshot's block, and stored all of it.

**Fixed in part.** Those ends now become patches of zeros, which are as small as any block. Eight such trims take 4 KiB for each copy, where their sixteen completed blocks have 64 KiB.

**Cost.** Other partial writes that are in the disk's log just then may become patches too, which cost a read one more fetch.

**What remains.** That is still more than they free, since the cleaner does not copy a segment for a few bytes. After a takeover or a move between loops, ends that are still in the log are completed as before.

**Tried.** Patching over any frozen layer whenever half the reserve is gone. It needs no state, but did not pass the old test either, and changes every small trim.

**Tests.** `LongTrims.StoreNoWholeBlocksForTheirEnds`. Its last line, that they free as much as they take, is still expected to fail.
