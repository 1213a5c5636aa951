# After a restore, health was `ok` while `check` said that a disk had lost data

**Found by** an independent test of the operator's tools, by a model, as a lead. `accept-loss` had been run too, and is not needed to show it.

**Cause.** `status` knew only of losses that nodes report. Restored maps name segments that the cleaner has deleted since, and no node knows of those. What `check` found was
printed and forgotten.

**Fix.** `status` names what the manager's last check of all maps found. The manager repeats that check until it names nobody. It also makes one unasked if the metadata has ever
gone back: while deletion is stopped, once afterwards, and once after each start. It makes none while the newest metadata may still be put back.

**Cost.** Those walks, with a rest of twenty times as long between them, up to 10 minutes.

Health was still `ok` until a manager's walk had ended. It is now `degraded` until then, and that walk waits for no rest. So in a cluster that was ever restored, each start of a manager costs one walk's time of `degraded` from that manager.

**What remained.** Segments that vanish from every node with no restore were known only to the manager that ran `check`, until it restarted.

**Tried, and taken out.** `check` left a key in the metadata. Each manager read it every 5 s, was not `ok` while it was there, and erased it after a walk that named nobody. That passed
`WhatACheckHasFoundShouldOutlastItsManager` and 200 seeds of the simulator. But with the added read, `DeadTails.ATailThatIsFullTakesATrim` and `Failover.ManagersThatRestartGoOnHoldingBackSuchADisk` failed.
The first fails on 8 of 12 seeds without it too. Why the second did is not known.

**The second fix.** `Cluster.loss_finding`, in a record that managers follow anyway, so it adds no read. `check` sets it before it answers. While it is set every manager reads the maps, and is not `ok` before
it has. The first whose walk names nobody clears it. It is a random number and not a flag: a walk that began before a later `check` must not clear what that found. The test, renamed
`WhatACheckHasFoundOutlastsItsManager`, said `ok` at once without it. A manager's own walk sets it only if it is clear, or managers would send each other round for ever.

**Tests.** `MissingSegments.HealthIsNotOkOnceACheckHasFoundThem`, `AfterARestoreTheyAreFoundWithNoCheckByEveryManager`, `AfterARestoreHealthIsNotOkBeforeTheMapsHaveBeenRead`.

**Rejected.** A mark in the metadata for restores: the restored one lacks it just when it is needed, and the leap already says as much.
