# A restarted manager took an absent one for not upgraded

**Found by.** `tests/cluster/provider.py`, and a rotation of the master key with a manager away, by a model.

**How it showed.** On a cluster that had only ever run 0.9.0, `tenant create` and `disk flatten` were refused with "finish the upgrade". Tokens, labels and protection have the same check.
In the API that is a final 409, so a portal would not try another manager.

**Cause.** Managers state their level only in their pulses. One that had been away since this manager started had none, for as long as it stayed away. A manager that had no view yet had no level at all.

**Fix.** The answer is `unavailable` unless some machine is known to be old. A manager that starts, and has not heard from another, looks for a tenant or a host's usage record, which are only written once all are upgraded.
A cluster with no tenant, whose guests have yet to make a request, still waits for the absent manager. A level in the cluster's record would end that, for every release.

**Test.** `tests/cluster/test_tenants.py`: `test_a_manager_that_starts_while_another_is_away_knows_that_all_are_upgraded`.
