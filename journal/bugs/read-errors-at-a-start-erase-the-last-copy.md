# A second of read errors at a start erased the last copy

**Found by.** An independent test of repair, by a model.

**How it showed.** With its partner lost, a node started while its log's reads failed. It called a chunk damaged, and dropped the
segments that lay in it.

**Cause.** Recovery put zeros for what three quick tries did not give. The chunk then counted as free.

**Fix.** Recovery tries each read for 30 s and then stops the drive, which is started again. It never goes on without a block.

**Cost.** One lasting bad sector in a part that a start reads keeps the drive down until its log is replaced, or copied with zeros
for that sector. Before, the node served the rest.

**Test.** `tests/unit/host/scattered_test.cc`: `ReadErrorsAtAStartDoNotCostTheLastCopy`.

**Tried or rejected.** Setting the chunk aside and serving the rest. If its ends cannot be read, its generation is unknown, so the
log might go on behind its real head.

**Still open.** The cost above: `KnownFaultsOfLargeLogs.ADriveStartsWithABadSectorInItsLog` is expected to fail, though its sector
holds nothing.
