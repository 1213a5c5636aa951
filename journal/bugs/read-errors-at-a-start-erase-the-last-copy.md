# A second of read errors at a start erased the last copy

**Found by.** An independent test of repair, by a model.

**How it showed.** With its partner lost, a node started while its log's reads failed. It called a chunk damaged, and dropped the
segments that lay in it.

**Cause.** Recovery put zeros for what three quick tries did not give. The chunk then counted as free.

**Fix.** Recovery tries each read for 30 s and then stops the drive, which is started again.

**Test.** `tests/unit/host/scattered_test.cc`: `ReadErrorsAtAStartDoNotCostTheLastCopy`.

**Tried or rejected.** Setting the chunk aside and serving the rest. If its ends cannot be read, its generation is unknown, so the
log might go on behind its real head.

**What that fix broke.** One lasting bad sector kept the drive down, even where nothing had been written, and the remedy was a new log:
the loss of all of it. After the 30 s a start now reads block by block. A block that fails both before and after the superblock has
been read counts as rotten, for which there are rules already: a chunk's generation is in every one of its headers. With more than 16, or no
superblock, the drive stops as before. One rule is new. A last batch that cannot be read is damage, where a rotten one would pass for torn. The
superblock's copies are read singly too, if the 256 KiB around them cannot be.

**Cost.** Each start waits 30 s for each read that meets the sector. What lies in a block that fails for longer, and then heals, depends on its other copy.

**Tests.** `RecoveryTest.AnyOneBlockThatCannotBeReadIsHarmlessOrAdmitted` tries every block of a log.
`DamageTest.ABadSectorWhereNothingWasWrittenIsNoDamage`, `Scattered.ADriveStartsWithABadSectorInItsLog`.
