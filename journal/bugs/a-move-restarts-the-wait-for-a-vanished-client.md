# A move between loops restarted the wait for a vanished client

**Found by** an independent test of a host's loops, by a model.

**How it showed.** A remote client vanished, and its disk changed loops. The disk stayed in use for over 90 s, where 77 s are promised.

**Cause.** The watch for silence begins anew on the new loop, and it slept its whole 75 s before it first asked the kernel.

**Fix.** It asks first, and sleeps only what is left.

**Test.** `Silence.CountsFromBeforeItWasWatchedFor`.
