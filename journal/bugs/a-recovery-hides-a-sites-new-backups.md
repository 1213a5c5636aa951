# A recovery to before a withdrawal hid the site's new backups

An independent test of second sites, by a model, found it. A site gave a disk back, and its metadata was then recovered from before that. Its backups succeeded, and a restore gave the first site's bytes.

**Cause.** The notice that it held the disk again kept the withdrawal, which covered all points of that generation.

**Fix.** A point is withdrawn only while its site does not hold that generation. A demotion raises it, so no later copy has the same.

**Test.** `History.HeedsASiteThatARecoveryHasTakenToBeforeItsWithdrawal`.
