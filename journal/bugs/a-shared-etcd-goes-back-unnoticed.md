# An etcd with another client went back unnoticed

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An operator's own etcd came back old, and its other client committed before a manager started. Disks had older bytes, with health `ok`.

**Cause.** The copy had the same last start, and the other client had made up the revision that the nodes had noted.

**Fix.** On such an etcd a manager that has committed records a start again at its next inspection. An older copy lacks that start, whatever its revision.

**Not taken.** A start before each commit's answer. Managers that start, and nodes that refute, would keep losing the race for that record.

**Cost.** Up to one commit of 4 KB a second for each manager, on an operator's own etcd only.

**What is left.** There, a copy that lacks only the last two seconds' commits can still be missed.

**Tests.** `PutBackMetadata.IsNoticedThoughAnotherClientOfEtcdMakesUpItsRevision`. `ShouldBeNoticedThenIfItLacksOnlyTheLastMoment` is expected to fail.
