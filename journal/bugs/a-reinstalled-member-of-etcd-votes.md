# A reinstalled machine's member of etcd voted with an empty log

**Found by.** Independent tests of the control plane and of the operator's tools, by models.

**How it showed.** One member missed commits, and one of the two that had them was reinstalled. It elected the laggard, and the
third then threw the best log away. Disks and snapshots vanished, and health was `ok`.

**Cause.** The only sign that a member had run was a file beside its certificate, which a reinstall loses. Without it the member
took itself for a founder.

**Fix.** A member with no data founds only when every other says that it has never been in a quorum. One that already runs counts
if it lists the founders' own ids and no client addresses, which tells it from a restored one. A late founder joins as a learner,
which deleted a special case. What a member sets aside is no longer displaced by a learner that never caught up, and is kept for
good if it is of another cluster or goes further than the new log.

**Cost.** A new cluster serves only once all of its members have started, or `start-without` names the absent one.

**Test.** `tests/unit/etcd/member_test.cc`: `AReinstalledOneNeitherFoundsNorVotes`.

**Tried.** Carrying the mark in the invitation was rejected on paper: a saved invitation, or one made from a copy of the keys,
would lack it.
