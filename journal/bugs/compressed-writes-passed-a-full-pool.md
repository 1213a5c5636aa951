# Compressed writes went on into a full pool's reserve

**Found by.** Reading `PoolGuard::try_take`, by a model.

**How it showed.** It had not. A write that packed to under 4 KiB needed no room, until half of the zeroings' reserve and then half of the margin had gone.

**Cause.** Records that store no block may overdraw, and were told by costing less than a block. Since blocks are packed, most writes do.

**Fix.** They are told by costing less than a sector, which no write does.

**Test.** `tests/unit/admission/turnstile_test.cc`: `AWriteThatCompressesWellStopsAtTheLineToo`.
