# A pool that was erased only at its ends kept its old index

**Found by.** A lead from a model's reading of the code.

**How it showed.** In a unit test: a new pool beside the old log listed segments that it had never been given.

**Cause.** Entries are checksummed with the node's id, which a blank pool inherits from its log. Old entries have high serials, so
they would also win over new segments in the same space.

**Fix.** A pool that inherits an id draws a salt for those checksums.

**Cost.** Eight bytes more in the superblock of format 3.

**Test.** `tests/unit/poolstore/store_test.cc`: `ANewPoolWithTheOldIdBelievesNoOldEntry`.

**Tried or rejected.** Zeroing the index when formatting: up to 0.8% of the device, and the end of sparse files.
