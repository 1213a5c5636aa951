# The API listed the snapshots of one second by name

**Found by** an independent test of the API, by a model.

**Cause.** Pages went by date and name, and a date has whole seconds.

**Fix.** They go by the snapshot's number. Managers give that from level 8, so that two releases never page in different orders. Numbered places sort after dated ones, so a paging that spans the upgrade's end may repeat a snapshot, and skips none.

**Test.** `test_snapshots_of_one_second_are_listed_oldest_first`.
