# Erasure destroyed the earlier versions of a living tenant

An independent test of second sites, by a model, found it. Somebody had deleted a tenant's objects from a bucket with versioning. `backup erase` of that name exited 0, and destroyed the only way back.

**Cause.** Any key that was left only as versions passed for half erased.

**Fix.** An erasure puts a tombstone over each record before it deletes it, as 0.9.0 did, so a key with an unburied record is left alone. Tombstones' versions go after their records'. The cost: a full bucket deletes records with no tombstone, so an erasure that is cut short there can leave versions for the operator to delete. Its repetition then exits 1. A marker of its own could not be put in a full bucket either, and 0.9.0 left none.

**Test.** `test_erasure_spares_the_versions_of_what_somebody_else_has_deleted`.
