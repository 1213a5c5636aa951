# A higher leap passed for the later history

**Found by** an independent test of the recovery, by a model. [A first fix](a-forced-recovery-fell-short-of-those-it-had-missed.md) left known issues 165 and 166.

**How it showed.** A recovery was forced from a copy that had missed other forced ones. Credentials from those stayed good, and when the lost nodes returned, the next recovery took their copy and exited 0.
And if etcd was lost again before any node had copied a forced recovery, the credentials that it had ended were good again, except at the nodes that had heard of it.

**Cause.** Leaps were taken for an order of all histories. They order only those that knew of each other, and no step is large enough for a history that nobody remembers.

**Fix.** A forced recovery has a name: the serial of its revocation, in which 24 bits are drawn at random.

- Credentials carry those bits, and one with other bits is refused, however high its serial.
- The cluster's record keeps the names of the forced recoveries that it comes of, or has knowingly replaced. If a node's copy comes of one that the best copy does not know, the recovery refuses and names both.
- Managers' [memos](an-old-copy-could-not-show-that-others-had-stood-in.md) have the last name and the highest leap, and running nodes say theirs. A recovery goes past that leap, and keeps that revocation.

| Option | |
|---|---|
| Only the memo | It passed the test that stood for the bug. But a manager shares its machine with a node, and is lost with it |
| A list of good leaps, in the view and at every door | A new field for every role, where the revocation is already passed on |
| Let the later clock choose between two histories | It destroys one by a clock |

**Cost.** Serials of level 8 have the leap 16 bits higher. A recovery reads one page of each older leap's copy. If etcd is lost just as a node returns with a forced recovery that was given up unseen, the operator must stop that node.

**What stays.** Lost nodes with a higher leap still stop the cluster when they return, until it is recovered without them. Two forced recoveries draw the same bits once in 16 million.

**Wrong guess.** The test of the two histories first left deletion stopped in the lost one. That then took the other for a later copy which it had passed over, and refused for that reason, which is as good.

**Tests.** `AForcedRecoveryEndsTheCredentialsOfLeapsThatNobodyRemembers`, `TheHigherLeapOfLostNodesDoesNotPassForTheLaterHistory`, `CredentialsThatARunningNodeHoldsRevokedStaySo` and `SoDoThoseThatOnlyAManagerRemembers`.
Their judge of a credential was a comparison of serials, and is now the product's own.
