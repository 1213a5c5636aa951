# A promotion dropped the backups of the site before it

An independent test of second sites, by a model, found it. A disk moved to a site that made no backup of it, and on to one that ran 0.9.0, or used `promote --as-is`. That one wrote, backed up and demoted. The next promotion exited 0 with the bytes from before.

**Cause.** Neither sees a takeover that has left no point, so its generation was lower. Its demotion then passed for yielding to the earlier takeover.

**Fix.** A point that goes on from the newest is not passed over if the holder has given the disk up, another site wrote the newest, or 0.9.0 wrote the point. The reader asks. Taking that point unasked would revive a late backup, which looks the same. So the cost is a `--site` in those cases.

**Left.** A site that took an older point by `--as-is`, or took its own back from a lost holder and was upgraded before it wrote, looks exactly like one that made late backups. Its points stay in the bucket, and are restored by name.

**Test.** `History.AsksAboutASuccessorThatDidNotSeeTheLastTakeover` and `History.AsksAboutAnEarlierVersionThatMayHaveSucceededALostSite`.
