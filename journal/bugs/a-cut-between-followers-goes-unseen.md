# With a link between etcd's followers cut, health was ok, and a restart of the leader stopped etcd

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** Health allowed the restart. The restarted member then waited for two that could not elect, and `start-without`
did nothing.

**Cause.** A member counted as up if it reached the leader. An excuse applied only to members that did not answer.

**Fix.** `status` reads each member's links from its metrics, and is `degraded` while one is missing. A member that waits for
others that run says so, and `start-without` applies to those too.

That left the wait itself. A member with no leader asks for votes every second or two, and each request names the end of its log. So the waiting member opens the stream
on which etcd sends those to it, and only listens. Every commit is in the best of the others' logs. If its own is as good, it starts. If not, it may still start if each of the others either has the
best log or is behind it, and so gets no vote from it. It then runs first with an election timeout of 50 s, so that it cannot win itself, until it has caught up.
That case is real: a leader that is told to stop hands over first, and its successor logs more before it notices.

**Cost.** About 10 s without a quorum, and a restart of the member in the second case. It depends on the format of etcd's stream between peers; if that is not understood, the member waits as before.

It still waited if the laggard's log was at least as good as its own and another's was better, as when its own disk is old or the cut came as it stopped. Its vote could then lose a commit.
Starting it all the same, with the long election timeout, was built and taken out: etcd had a quorum in 8 of 8 runs, and had lost a confirmed commit in 4.
etcd has no setting by which a member refuses one candidate, but `--peer-cert-allowed-cn` shuts out every peer but one, in both directions. So until it has caught up, the member runs with the name in the best peer's certificate.

That first took subjects that were nothing but a common name. Now any will do, and if the common names are equal, `--peer-cert-allowed-hostname` gets a name that only the best peer has.

**Still so.** It waits if the two have all the same names, as with one certificate for all. etcd can then shut out neither, and to start regardless lost commits.

**Test.** `tests/unit/etcd/member_test.cc`: `AreSeenToLackALinkBetweenThem`, `OneThatAloneReachesBothOthersMakesAQuorum`,
`OneThatIsBehindElectsTheBestOfTwoThatCannotReachEachOther`, `OneThatCouldElectTheWorseOfTwoHearsOnlyTheBetter`, `TheBetterOfTwoIsToldApartThoughTheirCertificatesHaveOneSubject` and `OneThatCannotCompareItsLogStartsOnTheOperatorsWord`.

**Tried.** Going by the others' commit index, which is all that their status tells, was rejected on paper: an old disk could pass and help the laggard win. So was having the laggard stop
and join the roll call, since nothing may be there to start it again.
A two-second cache of the links, with one try at the metrics, made the first `status` after a cut miss it; both were dropped.

**A link that is counted twice.** etcd's gauge had a rejoined member's link to its first leader at 2, in five of five rejoins, and a cut leaves that at 1. So managers look each minute, and take a count below its highest for a cut.
One that starts after the cut still misses it. The unit harness's members never counted twice, for a reason that was not found, so `AreSeenToLoseALinkThatEtcdCountsTwice` gives the figures of a real cluster to the parser.
