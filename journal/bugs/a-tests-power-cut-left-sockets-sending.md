# A test's power cut left its sockets sending

**Found by.** A run of `tests/promises` with power cuts, by a model. It showed once.

**How it showed.** Promise 7c: `host ls` called three hosts up, 1.8 s after they had lost power. Their reports were those that a cut had held up, 2 s before that.

**Cause.** It is inferred from those reports, and was not staged. The harness cuts power by killing processes, and the kernel goes on resending what their sockets held. The judge allows such a late heartbeat after a kill and, rightly, not after a loss of power.

**Fix.** A loss of power now ends the closed sockets in the run's own network. The judge is unchanged.
