# After a restore, a group could keep both copies in one rack

**Found by.** A model's reading, and then an independent test of the core on real processes, by a model.

**How it showed.** A group had moved since the backup, so the restore gave it three members. The one in the other rack was dropped.

**Cause.** The last members to have been added stayed, whatever their failure domains.

**Fix.** Each that stays is in a domain of its own. While a listed member is down, the choice is left to repair.

**Cost.** Such a group may keep a member too many until the repair delay is over.

**Test.** `StrayCopies.ThoseThatStayAreInDifferentFailureDomains`.
