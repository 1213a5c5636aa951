# A full bucket could not be freed of removed disks

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `backup rm --removed` listed nothing for a disk that was removed once the bucket was full, and `backup erase` was refused.

**Cause.** They knew of a removal only from its notice, which is a put. `erase` also needed puts for its tombstones.

**Fix.** If the bucket refuses a put for want of room, both ask the machine's cluster for its notices. `erase` then works with deletions alone.

**What remains.** Until the bucket has room or those points are removed, another site's restore still gives such a disk. The site cannot tell it without a put.

**Tests.** `test_a_full_bucket_is_freed_of_a_disk_that_is_then_removed` and `test_a_full_bucket_is_freed_of_a_tenant_that_is_then_erased`.
