# A planned stop ignored room, and was told wrongly

**Found by.** An independent test of the core on many racks, by a model.

**How it showed.** `node away` did not look whether the other nodes had room for writes. During a stop `status` advised `node remove`, and said "0 B of copies are out of reach".

**Cause.** The command counted only failure domains. The words were those for an unplanned stop, and for groups with data.

**Fix.** The command is refused if guests have room now and would have none, even without third copies. `status` advises a start, and speaks of "groups with no known data".

Such groups still make health `degraded` while all their members are down. Their size is from the last reports, and a segment may have been written since.

**Cost.** A stop that would make writes wait needs `--force`.

**Test.** `Parting.NoNodeStopsWhoseRoomGuestsNeed` and `UnequalDomains.APlannedStopIsToldWithNoAdviceToRemoveAndNoCopiesOfNoSize`.
