# With the budget for hedges spent, requests waited for one slow node

Promise 10.

**Found by** a review of the journal, by a model. It was [recorded as a cost](late-answers-fill-a-slow-link-for-ever.md).

**How it showed.** One node's link became narrow. Of a burst of 500 writes, 400 were unanswered after 100 ms, though the spare was idle. Reads waited likewise.

**Cause.** Beyond the budget, a node that still answered was waited for. That is right if all are busy, or the host's own link is full, and nothing told those cases from one slow node.

**Fix.** A write is hedged regardless if new records already go round its log, and the host is not crowded. A read is if the other copy's node is sound, and has kept no read waiting for 25 ms in the last second.

**Wrong turn.** Asking that of a read's first wait. On a full link the other node's reads had not yet had time to be late, and `FullLink` counted 183 hedges against 179.

**Cost.** The records under way at a log are sent once more each time that it begins to be avoided.

**What remains.** If both nodes are slow, or the host is crowded, the waits are as before. That is an overload.

**Tests.** `SpentBudget.OneNarrowLinkHoldsUpNoWrite` and `SpentBudget.OneNarrowLinkHoldsUpNoRead`, which failed before.
