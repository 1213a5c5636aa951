# A standby stayed at a rehearsal's point

An independent test of backups, by a model, found it. The second site rehearsed, and a copy got one backup. After `follow --demote` its standby never moved, and `promote` exited 0 with the rehearsal's bytes.

**Cause.** A site preferred its own history if that had the higher generation, which copies got too.

**Fix.** A copy makes no backups, and only a holder's points count. [One holder](../one-holder.md) has the options and the cost. Such points of 0.9.0 still restore, and make readers ask.

**Test.** `test_a_standby_follows_where_there_was_a_rehearsal`, `StoredSites.*` and `RandomSites.*`.
