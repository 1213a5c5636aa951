# `snapshot ls` put the newest first

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After `disk rename`, or the upgrade from 0.6.0, snapshots were listed out of order. A script that prunes the head of the list removed the newest.

**Cause.** They were sorted by their records' revisions. A rename, a VM's stamp and the adding of checksums all rewrite those records.

**Fix.** A disk counts its snapshots, and each keeps its number. Those of older releases are merged in by their dates, which also mends lists that are already out of order.

**Not taken.** Dates alone come from several clocks, and from backups. Keeping the first revision at each rewrite would depend on every later writer remembering to.

**Left.** Older snapshots of one second, whose records have been rewritten, have no order left to find.

**Tests.** `SnapshotOrder.*`.
