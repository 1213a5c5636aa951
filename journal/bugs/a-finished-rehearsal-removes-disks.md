# A finished rehearsal removed disks everywhere

An independent test of second sites, by a model, found it. A site that held one disk of a tenant rehearsed the others, and removed those copies. Its real restore then left them out, and made the removal count at every site. 0.9.0 did so too.

**Cause.** A copy's removal counted beside any disk that had come from the bucket earlier.

**Fix.** It counts only beside another copy. If the other copies are promoted one by one, a removed one now comes back with the next restore.

**Test.** `test_a_finished_rehearsal_removes_nothing_beside_a_disk_that_was_taken_over`.
