# A sound block got the EIO of a neighbour's read

**Found by.** An independent test of the pool and its caches, by a model.

**How it showed.** One clone read a range with a lost block while another read a sound block of that range. The second got EIO, 31
times of 31.

**Cause.** A read that joins a load in flight got that load's error, whichever block it was about.

**Fix.** When a load meets damage, those who joined it load their own ranges.

**Cost.** Those who want the damaged block itself ask for it one after another.

**Test.** `tests/unit/pool/extent_cache_test.cc`: `DamageInAJoinedLoadFailsOnlyThoseWhoWantThatBlock`.
