# An etcd with another client went back unnoticed

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An operator's own etcd came back old, and its other client committed before a manager started. Disks had older bytes, with health `ok`.

**Cause.** The copy had the same last start, and the other client had made up the revision that the nodes had noted.

**First fix.** On such an etcd a manager that had committed recorded a start again at its next inspection. That missed a copy which lacked only the last two seconds.

**Fix.** There, before it answers a change, a manager writes its own id and the revision into one record, and nodes note the latest pair. No other client can make that up. Nor can another manager, or the same one after a restart, since each run has an id of its own. A manager that runs on looks before it writes. The extra starts stop once the upgrade is complete.

| Not chosen | Because |
|---|---|
| A start before each answer | Managers that start, and nodes that refute, would keep losing the race for that record, and its 200 starts would last for seconds |
| One key whose revision counts | Any other manager's next commit would make it up |

**Cost.** On an operator's own etcd only, each change waits for a read and a second commit, which concurrent changes share. A drive's note has 24 more bytes, which older releases ignore.

**Tests.** `PutBackMetadata.IsNoticedThoughAnotherClientOfEtcdMakesUpItsRevision`, `IsNoticedThenIfItLacksOnlyTheLastMoment`, `IsNoticedThenByAManagerThatRunsOnAndCommitsAtOnce` and `IsNotSuspectedOfASharedStoreThatHasEverything`.
