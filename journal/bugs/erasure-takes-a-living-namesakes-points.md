# Erasure took a living namesake's points

An independent test of backups, by a model, found it. The later tenant had a disk with no backup, and a removed one with points. `backup erase` destroyed those.

**Cause.** A tenant counted as removed if all its disks in the bucket were.

**Fix.** It also takes a later namesake, or its site's notice. The survey writes those from the tenants that the site has, so tenants that 0.9.0 removed get one too. Asking the cluster would have been at once, but `erase` must work without one. It waits up to 15 s for the notice. If the site is lost first, the key stays, and `rm --removed` frees the points.

**Test.** `test_erasure_spares_a_living_namesake_whose_disks_have_no_points` and `History.ErasesOnlyATenantThatIsKnownToBeRemoved`.
