# An outage of its network cost a migrating remote VM its disk

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A source's network was out for 85 s while its destination only waited. The destination took the disk.

**Cause.** A client that vanished became idle, as one that says goodbye does, and a destination follows a source that has gone. A destination that vanished was erased.

**Fix.** The attachment records that it was only lost. It is still in no command's way. But it counts as a source, and either side can come back to its migration.

**Test.** `Tokens.NeitherSideOfAMigrationLosesTheDiskByAnOutageOfItsNetwork`. The first fix failed it: the source could not pass the destination on its return.
