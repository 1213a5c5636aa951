# `check` missed rot in a scattered segment's table, and the next start dropped the segment

**Found by.** An independent test of drive faults on packed data, by a model.

**How it showed.** One bit flipped in an unused place of a table. `check` found nothing. After a restart and the loss of the partner, all 4
MiB gave EIO.

**Cause.** Only a start tested the table's checksum, and it dropped a segment whose pins it could not trust.

**Fix.** A scrub and `check` test that checksum. A start keeps the segment, with the whole log, and settles its sound blocks at once. A
scattered segment with a block that is bad in every copy is settled too, so it no longer pins its chunks for good.

**Cost.** A scrub reads such a table once more.

**Tests.** `Scattered.CheckMendsRotInATableThatSpoilsNoBlock`, `AStartKeepsTheBlocksOfASegmentWhoseTableHasRotted` and
`ARottenSealInTheLastCopyCostsOneBlockAndNoRoomInTheLog`. The simulator's `damage_and_check` aims flipped bits and bad sectors at each
stored structure, waits for a clean `check`, cuts the power and wipes a node.
