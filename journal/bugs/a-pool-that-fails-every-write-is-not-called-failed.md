# A pool that failed every write was never called failed

**Found by.** An independent test of repair, by a model, on release 0.3.0.

**How it showed.** Every write to one pool gave EIO. Health stayed `ok`, and writes hung once another node was stopped on that word.

**Cause.** After a failed write the drive's watch made no more trials, and left the verdict to the pool. The pool only logged a warning.

**Fix.** It was already gone when the report was taken up. The pool repeats the failed write three times, a second apart, and then
calls itself failed (`Store::write_again`). The report's script passes.

**Cost.** None.

**Test.** `tests/unit/poolstore/store_test.cc`: `FailsOnceItsDataWritesKeepFailingThoughNoMoreCome`.

**After a fault that has passed.** A pool takes no data until its drive is started again, since what a failed sync has dropped is unknown. `status` goes on saying that its drive has failed, and why:
`Health.NamesAPoolThatTakesNoDataSinceItsDriveFailedForAMoment` passed with no change. It fails writes and syncs together; a failed sync alone is reported through the same field.
