# A new node that lost its pool before it had registered waited for an operator

**Found by** seed 3018268 of the simulator, and a review, by a model, of the change that took the case out of it.

**How it showed.** The node said that the metadata does not list it, until its log was wiped too.

**Cause.** [That wait](a-blank-pool-disowns-its-log.md) protects a node that old metadata has forgotten. Nothing told such a node from one that is really new.

**Fix.** A new log says in each batch that it may lack records, until its node is about to register. So if the metadata does not list a node, and its log has only empty batches that say so,
it formats the pool and joins. The log is only read for this.

**Tried first.** Asking for a log with no batch. A log writes an empty one at each start.

**Cost.** With a blank pool and an unused log, a start reads the log's first chunk, and one block of each other.

**A node that stopped between clearing that mark and its registration** still waited, until 0.8.1. Its log is the same as that of a registered node that has had no write,
whose pool may hold data, and any new mark would come before or after the commit too. So it now asks the others: it joins once every listed node has served for 15 s, and none has disputed the metadata.

**A log that had just been replaced** has the mark too, for some seconds. If its node stopped then, lost its pool, and the metadata had gone back unnoticed to before it joined, it passed for new.
Since 0.8.2 the superblock says that a log replaces another: `ANodeWhoseLogWasJustReplacedDoesNotPassForNew`.

**Tests.** `BlankPool.ANewNodeThatLosesItsPoolBeforeItHasRegisteredJoinsUnaided`. `ANewNodeThatLosesItsPoolAsItRegistersJoinsUnaided`, which was expected to fail before.
