# One unreadable sector made sound blocks count as unreadable

**Found by.** An independent test of drive faults on packed data, by a model. The index and the keystore were found by going through every
stored structure afterwards.

**How it showed.** Each copy of a segment had one bad sector, at different places, and nothing was mended. An audit with one bad sector in
the index wrote sound sides over, and ended with an error. A start that could not read the only sound keystore erased it.

**Cause.** A failed read was repeated slot by slot, and given up after four failures. One sector holds four compressed slots or more. The
audit took 16 pages for bad at once. An unreadable keystore passed for none.

**Fix.** `drive::salvage_into` repeats a read by the device's blocks, for guests' reads, the mender and the audit. It gives up only if the
drive's first block fails too. A start that may have missed the keystore fails, and is tried again.

The simulator then showed that a start reads unused pages of the index, which no audit did. A bad sector there failed the pool after a
clean `check`. An audit now writes over it: see `AnAuditMendsTheUnusedPagesThatAStartReads`.

**Cost.** A long stretch of bad sectors is now read to its end.

**Tests.** `BadCopies.UnreadableSectorsInBothCostOnlyTheirOwnBlocks`, `StoreTest.AnAuditWritesOnlyTheSideOfTheIndexThatCannotBeRead` and
`KeepsAKeystoreWhoseOnlySoundCopyCannotBeRead`.
