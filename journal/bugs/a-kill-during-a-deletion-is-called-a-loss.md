# A kill during a deletion was reported as a loss

**Found by.** An independent test of the log, by a model. It also failed the chaos test once in 48 runs.

**How it showed.** After a plain kill of the nodes, `status` said for good that data had no copy left.

**Cause.** An erased segment's pins were let go before its free entry was durable. The log raised its floor, and the next start
found the table without its blocks.

**Fix.** Pins go with the slots and the space, after the sync.

**Cost.** A log's chunk is free up to 25 ms later.

**Test.** `tests/unit/poolstore/borrower_test.cc`: `ErasingKeepsTheChunkUntilTheEntryIsDurablyFree`.
