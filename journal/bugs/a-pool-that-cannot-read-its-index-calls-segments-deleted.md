# A pool that could not read its index said that its segments were deleted

**Found by.** An independent test of the fixes for passing read errors, by a model.

**How it showed.** One node's storage was lost, and its partner's pool failed reads for half a second at its start. Guests got EIO
within 2 s, and those that wrote a sector lost the rest of that block for good.

**Cause.** Such a pool serves what it found, and answered "no such segment" for the rest. When every member says so, readers take
it for proof.

**Fix.** A pool whose start did not read everything refuses reads of segments that it does not know. They wait, as for a node that
is down. The managers already count such a node as down, so it is never the source of a rebuild.

**Cost.** Where no partner has the data, those reads wait until the node is restarted or removed.

**Test.** `AbsentPatches.AreKeptWhileTheLastPoolCannotReadItsIndex`.

**Rejected.** Stopping the drive and starting it again, as for a log: one lasting bad sector would then cost every read that the
pool can still serve.
