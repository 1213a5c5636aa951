# A full pool could not mend a damaged copy

**Found by.** A run of `tests/promises` with pools of 8 MiB.

**How it showed.** `check` said that the pool was full, and left the rest of that group unread.

**Cause.** Mending stored the whole segment again before it freed the old one.

**Fix.** With no room, the node writes over the blocks that differ. If the copy has holes, and so another size, `check` names it and goes
on.

**Cost.** A power cut can tear a block that is being written, and so the sound slots that share it. They are mended again from the partner.

**Missed at first.** A file system that has just filled is not yet known to be full, so the new copy was tried, and its failure was final. That now leads to the same writes in place.

**Tests.** `BadCopies.AFullPoolMendsThem`, `KnownStorageFaults.ACopyIsMendedThoughItsFileSystemHasJustFilled`.

**Tried or rejected.** Keeping one segment's room back. It is half of the smallest pool, and no help on a full file system.
