# A standby ignored the backups of a restored disk

An independent test of backups, by a model, found it. Spoilt points and their disk were removed, and the disk was restored from a good point. `promote` then gave the spoilt one. The same came after failing back, from a point of before the failover.

**Cause.** The restored disk counted on from the points that were left, so the standby took its new ones for old. It also lost its generation.

**Fix.** The notice of a removal keeps the highest number, and a restore at the holder keeps the generation and the newest point's ancestry. A notice of 0.9.0 has no number, so a standby also leaves a lost point for one that is later by date. Always following the bucket was simpler, but would let one lost record take a standby back.

**Test.** `test_a_restored_disk_uses_no_number_of_its_removed_points` and `RandomSites.*`.
