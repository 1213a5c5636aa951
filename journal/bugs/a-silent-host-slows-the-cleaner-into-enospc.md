# A host that no manager reached slowed the cleaner until a guest got ENOSPC

**Found by.** `MovedBlocksInASmallPool`, on 1 seed of 130. It had long been unexplained.

**Cause,** from that run's log and by reading. Each round waited 2 s for the silent host. Its image's garbage was given up only if the round before had been behind. Two such rounds are longer than guests wait for room.

**Fix.** A round decides that from its own figures. While room is needed, a host that was silent in the last round is given 0.1 s.

**Cost.** A host that returns just then, and needs longer, finds the moved blocks through the metadata.

**Test.** `MovedBlocks.ASilentHostHoldsUpOnlyOneRoundWhileRoomIsNeeded`. Writers of five speeds, on ten seeds each, got no ENOSPC without the fix, so no test is sure to show that itself.
