# Former members of a group raised the alarm for lost data

**Found by.** An independent test of the pool, by a model.

**How it showed.** Logs were replaced one at a time, each after its node had been rebuilt elsewhere. `status` said for good that
data had no copy left.

**Cause.** Dropping a group left its hollow segments on the list, and any two reports counted.

**Fix.** Hollow segments are dropped with their group, like all others, and only a group's present members count.

**Cost.** None.

**Test.** `tests/unit/host/scattered_test.cc`: `FormerMembersWithoutTheirLogsAreNoLoss`.
