# A write to part of a missing block stopped its disk for good

**Found by.** An independent test of the log and destage, by a model.

**How it showed.** With a segment's table damaged on both nodes, a write of 512 bytes to one of its blocks stopped destage. After
32,768 writes the disk hung, with health `ok`.

**Cause.** Nodes answer "missing" for such a segment. Destage took that for the cleaner's work, reloaded its chain and tried again
for ever.

**Fix.** The work on 0.4.0 had already mended it, by giving the block up once a second view missed it too. Now the write becomes a
patch instead: see [the entry on failing drives](failing-drives-cost-a-block-its-other-sectors.md).

**Cost.** None.

**Test.** `tests/unit/host/missing_segments_test.cc`: `ThoseOfDataCostOnlyTheirBlocks`.
