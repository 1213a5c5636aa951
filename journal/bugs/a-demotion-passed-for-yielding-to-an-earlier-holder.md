# A demotion passed for yielding to an earlier holder

**Found by** an independent test of second sites, by a model. [A first fix](a-promotion-drops-a-successors-backups.md) left known issue 169.

**How it showed.** A site took a disk over without reading the bucket, wrote, backed up and was demoted. The next promotion exited 0 with a point from before all that.

**Cause.** Its generation was below the holder's, and the judge took that for an order. 0.9.0 and `--as-is` know only their standby's ancestry, and cannot record more: the one is released, and the other is for a bucket that is away.
So the bucket is the same as if that site had come first and made late backups. No reader can choose rightly in both cases, and it must ask.

**Fix.** It asks wherever the bucket shows that such a takeover can have come later: if another site has had the same generation, and while the holder has no point of its own, whichever point that site took.

| Option | |
|---|---|
| Ask unless the holder's line passes through that site | Every fork that an operator had settled would be asked about for ever |
| Give a blind takeover a far higher generation | A later takeover that has not seen its notice is then passed over in the same way |
| Ask if its point has the later date | A clock would hide a point |

**Cost.** After a tie readers ask until the losing points are removed, as they did while it was the last takeover.

**What failed.** I first asked also about the site that the holder took the disk from. `test_a_late_backup_of_the_returning_site_counts_as_unsent` showed that this is an ordinary return after a partition.

**What stays.** So a site that took its own disk back from a lost holder under 0.9.0, and was upgraded before its next backup, still passes for one that made late backups: the notices that differed have been pruned. Its demotion keeps those writes as a snapshot, and names it.
So does a standby that has missed three takeovers, if no point or notice is left of the first. An ancestry keeps only each site's last generation.

**Tests.** `History.DoesNotPassOverASuccessorThatTookAnOlderPoint` and the one after it.
