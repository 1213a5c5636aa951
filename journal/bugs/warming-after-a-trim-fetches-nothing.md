# After a trim, `image warm` fetched none of the data and said warm

**Found by.** An independent test of the pool and its caches, by a model.

**How it showed.** A golden disk was patched, trimmed and snapshotted. The host reported 64 of 64 MiB, and had fetched 1.

**Cause.** The blocks to fetch came from a comparison of chains, which also lists what was trimmed. Those used up the room, and
counted as held.

**Fix.** Only blocks that have an address are wanted.

**Cost.** None.

**Test.** `tests/unit/host/images_test.cc`: `WhatWasTrimmedTakesNoRoomInAWarming`.
