# Health was `ok` while one of five members of etcd was down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The manual's rolling restart says that at `ok` the machine's member has caught up. With five members, one that was down was only a warning, so the next machine was taken with the first still away.

**Fix.** A member that is down makes health `degraded`, however many there are. That removes a case.

**Cost.** A cluster of five is not `ok` until a dead member is back or removed.

**Test.** `test_health_is_not_ok_until_one_of_five_members_is_back`.
