# With a link between etcd's followers cut, health was ok, and a restart of the leader stopped etcd

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** Health allowed the restart. The restarted member then waited for two that could not elect, and `start-without`
did nothing.

**Cause.** A member counted as up if it reached the leader. An excuse applied only to members that did not answer.

**Fix.** `status` reads each member's links from its metrics, and is `degraded` while one is missing. A member that waits for
others that run says so, and `start-without` applies to those too.

**Cost.** If the leader stops during such a cut all the same, etcd still waits for the link or for an operator.

**Test.** `tests/unit/etcd/member_test.cc`: `AreSeenToLackALinkBetweenThem`. `OneThatAloneReachesBothOthersMakesAQuorum`
expects the wait as a failure, and shows that `start-without` ends it.

**Tried.** Starting unasked, once the member's log covers what the others know to be committed, was rejected on paper. A running
member tells its commit index but not its last entry, so an old disk could pass and help the laggard win.
A two-second cache of the links, with one try at the metrics, made the first `status` after a cut miss it; both were dropped. etcd's gauge
counts a joining member's link to its first leader twice, so a later cut of that one link may still go unseen.
