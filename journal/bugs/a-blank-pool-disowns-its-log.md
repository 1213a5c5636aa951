# A blank pool under old metadata disowned its log, and advised wiping it

**Found by** an independent reading of the node's start, by a model, as a lead.

**How it showed.** etcd went back to before a node had joined, and that node's pool was blank. It formatted the pool under a new id, refused its own log, and said to wipe that.
Putting the newest metadata back did not help. The log may hold the only copy of confirmed writes.

**Cause.** A log whose node was not listed, or had no partner, made the pool a new node's, though such a pool can never be used with that log. And a listed node recorded
that it was blank in the old metadata, so the newest would not have known.

**Fix.** A blank pool beside a log is formatted only under the log's id, and not while the metadata is known to have gone back unasked. The node waits, and says what to put back, and
what wiping the log gives up.

**Tried first.** Exiting if the node is not listed. That happens before anybody has noticed that the metadata is old, and waiting mends itself.

**Cost.** A removed node whose pool alone was wiped waits with a warning, where it exited. Wipe its log and restart it, as before.

**What remains.** A listed node can still record its blank pool in the moment before old metadata is noticed.

**Tests.** `BlankPool.ItsNodeKeepsItsLogThoughOldMetadataDoesNotListIt`, `IsNotFormattedUntilTheMetadataIsSettled`.
