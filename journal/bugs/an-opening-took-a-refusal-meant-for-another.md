# An opening took a refusal of a key that was meant for the cache

**Found by.** The simulator, in a seed with no fault at all, while its plan for full pools was being tried. That plan was not kept, so the seed does not replay on any commit.

**How it showed.** `disk attach --force` claimed a clone, and then failed: "key ... belongs to nothing that the host has been given". No data was at risk.

**Cause.** A host's callers share one call for keys. Another caller had asked for the image's key just before the claim, which is what gives a host its right to that key. The opening joined
that call, and got its refusal. That the other caller was the fetching of boot sets is read from the code.

**Fix.** A caller that joined a call which was under way asks once more after a refusal. That second call is sent after it asked. With this the seed took the same course up to the refusal, and passed.

**Test.** `RingTest.ARefusalFromBeforeAnAskDoesNotAnswerIt`, and the break `key-refused-too-early`.
