# A running node whose pool had no capacity kept a full pool from refusing writes

**Found by** a model that read the code. It was shown on a staged view only, and not on real processes.

**Cause.** A pool of no size and no use stood for an absent node that the manager had never heard. An empty pool whose file system gives it nothing reports the same.
Such a node was awaited, and being up, was never given up. So the pool never counted as full, and writes would wait where they should get ENOSPC.

**Fix.** No node that can be read is awaited. It has no known cost.

**Test.** `RoomTest.ARunningNodeWhoseFileSystemGivesItNothingIsNotAwaited`, which failed before.
