# `slow` calls a long wait "short waits"

**Open:** known issue 178. It has no test.

**Found by** a model, in a storm at full size.

**How it shows.** Reads of 11 to 17 s had waited for one node. `millpond slow` called most of that time `short waits`, which is its name for whatever it cannot explain. That happens to waits of over 5 s or so.

**Cause.** Not traced. A thread's `WaitLog` keeps its last 4,096 waits, and in a storm those probably no longer reach back to the request's start. No fix was tried.
