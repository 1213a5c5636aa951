# A slow manager raised the terms of disks that hosts already served

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** `disk rm` and `disk reset` ran for a minute and failed.

**Cause.** Every manager made a whole leap of its own.

**Fix.** The leap is recorded first. All managers then move counters to that one value, in commits that expect the record.

**Cost.** One more scan of the records.

**Test.** `tests/unit/manager/liveness_test.cc`: `LeapsEachCounterOnceHoweverManyManagersSeeIt`.
