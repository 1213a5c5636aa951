# `check` never read a pool's index

**Found by.** An independent test of the pool, by a model.

**How it showed.** A page of the index was damaged while its node ran. `check` passed, and after a power cut with one node lost,
that page's segments were gone.

**Cause.** Only a start read the index.

**Fix.** `check` and the scrub read both sides of every page, between two syncs, compare them with memory, and write the bad side
again.

**Cost.** Writes to the pool wait for a read of 128 KiB at a time.

**Test.** `tests/unit/repair/damage_test.cc`: `CheckMendsTheIndex`, `CheckFindsNothingInAnIndexThatIsBeingWritten`.

**Tried or rejected.** Reading beside the writer. A side that is being written looks torn, and mending it would write over the
newest state while the other side is behind.
