# `status` said that writes were refused while none was

**Found by.** An independent test of the room that is kept back, by a model.

**How it showed.** A guest overwrote a small, nearly full pool. It got no error, but `status` said "writes are refused".

**Cause.** Hosts refuse after 3 s without room. `status` spoke of the instant.

**Fix.** For those seconds it says "writes are waiting for room". Health is `degraded` in both cases.

**Test.** `TrueRoom.StatusSaysThatWritesAreRefusedOnlyOnceTheyAre`.
