# Health was `ok` though the stop of one node would leave no room

**Found by.** An independent test of health, by a model.

**How it showed.** Another file filled the file system under one of three pools. Health stayed `ok` with a warning, and once a second
node was stopped, guests got ENOSPC within 23 MiB.

**Cause.** The pool had gaps in its file, so it was not called full. Health asked whether enough nodes would be left after a stop,
and never whether they would have room.

**Fix.** Health is `degraded` if the worst stop of one node would leave no room, or under a fifth of the pool while some file system
is full. The logs' debt is left out of this, so that the verdict does not follow the load. Guests now wait in that case: see
[a-nodes-restart-gives-enospc](a-nodes-restart-gives-enospc.md).

**Cost.** Clusters with very uneven room, and three nodes of which one has a full file system, are `degraded` where they were `ok`.

**Tried.** At first this held for any pool. The simulator then found one with 85 KiB left that stayed `degraded`, where it expects
either `ok` or refusals. With under 5% left, only the warning that the pool is nearly full is given.

**Test.** `TrueRoom.HealthIsNotOkIfAStopWouldLeaveOnlyTheGapsInAFullFileSystem`,
`RoomTest.TheWorstStopNeedNotBeInTheRoomiestFailureDomain`.
