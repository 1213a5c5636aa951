# One manager that was cut off silenced the alerts

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one machine of three cut off, and still scraped, `status` said `degraded`. None of `Degraded`, `NodeDown`, `HostDown` and `ManagerDown` was even pending.

**Cause.** The rules needed every manager to agree. The one that was cut off said `unavailable`, and that its own node was up.

**Fix.** Only managers that reach etcd count, if any does. `Degraded` fires when no manager says `ok`, unless `Unavailable` does.

**Test.** `test_a_manager_that_is_cut_off_silences_no_alert`, on `promtool`.

**A second case.** A manager that reached etcd, and a node that the others could not, still kept `NodeDown` quiet. Now one manager that counts is enough for `NodeDown` and `HostDown`.
They therefore also fire for one cut link to a manager. The test is `test_a_node_that_one_manager_alone_reaches_raises_an_alert`.
