# Large writes were acknowledged far past the pool's room

**Found by.** An independent test of the core, by a model, before the code was released.

**How it showed.** With 24 MiB free, four slow writes of 32 MiB were acknowledged. Their disks could then neither destage nor trim.

**Cause.** A host forgets the room that it has handed out after a second, when the view should show it. A write that goes straight
to the pool took room piece by piece, between waits for its limit, and used none until the end.

**Fix.** It passes limits and credits first, then takes all its room at once, which stays counted until the write is numbered. If
that much is not there, it goes through the log, piece by piece.

**Cost.** Near the end of the room, large writes are written twice.

**Test.** `TrueRoom.SlowLargeWritesDoNotOverrunThePool`.

**Set aside.** Keeping each piece's room counted, alone, would deadlock: several writes each hold a part, the view shows room, and so
none is ever refused.
