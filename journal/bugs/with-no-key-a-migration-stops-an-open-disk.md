# With no master key, a migration stopped an open disk

**Found by** an independent test of upgrades and keys, by a model.

**How it showed.** No manager had the master key. A migration's destination opened the disk and read it. Its first write got no answer, and the source got EPERM.

**Cause.** A destination reads through the source's host, so it first needed a key after the source had given way.

**Fix.** It fetches the keys of the disk and of its chain as it opens. Without them it is refused, with the error that names the key, and the source goes on.

**Cost.** That opening reads the record of each layer in turn.

**Test.** `MissingKeyOfAVm.StopsAMigrationBeforeItsSourceGivesWay`.
