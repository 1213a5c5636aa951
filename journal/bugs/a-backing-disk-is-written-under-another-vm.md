# A backing disk was written under another VM's overlay

**Found by** an independent test of clients, by a model.

**How it showed.** A guest read another's bytes, in three ways. A VM committed into a base whose other VM had migrated. One that got its overlay from a live snapshot committed under a VM that had started since. And a tool wrote a running VM's base.

**Cause.** Each way of becoming the writer had its own test for overlays, or none.

**Fix.** One rule: a VM shares its backing disk with no writer but itself. It counts wherever it has the disk open, also after a migration. Whichever comes second is refused.

**Cost.** After a live external snapshot, no other VM starts on that base until the first has been restarted or has migrated.

**What remains.** A host cannot see a pivot with nothing to commit. If a second overlay starts before that VM's first write, the VM pauses until the second has stopped.

**Tests.** `VmOrders.NorDoesTheOneThatStayed` and the three after it.
