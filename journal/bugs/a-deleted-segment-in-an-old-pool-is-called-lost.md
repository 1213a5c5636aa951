# A deleted segment in two old pools was reported as lost

**Found by.** An independent test of the log, by a model.

**How it showed.** Two nodes were put back to old pools, one at a time. `status` said for good that data had no copy left.

**Cause.** Nothing ended a hollow segment that had been deleted: no partner had it, and the cleaner never saw it.

**Fix.** A node erases a hollow segment that a verified partner lacks. The cleaner sees the others, and deletes those that no map
names.

**Cost.** None.

**Test.** `tests/unit/host/scattered_test.cc`: `ADeletedSegmentInOldPoolsIsNoLoss`.
