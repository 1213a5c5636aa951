# A clone was refused just after room had come back

**Found by.** A staged test, when another change made its pool be seen as full sooner.

**How it showed.** A clone of a snapshot that could not be destaged was refused with "the pool is full", though it no longer was.

**Cause.** An obstacle stays in the disk's record until the nodes notice the room and the owner tries again.

**Fix.** A host waits up to four seconds for it to pass before it refuses.

**Cost.** A refusal that is right takes four seconds.

**Test.** `tests/unit/host/wedges_test.cc`: `ARemovalKeepsWhatACloneNeeds`.
