# An interrupted `accept-loss` gives writes up later

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** Two logs were hidden and the third node was dead. `accept-loss` waited, naming no node, and was interrupted. When that node
returned the loss was accepted, and with both logs back the disk read older bytes. It took a manager's restart, or the node's return within 7 s.

**Cause.** The host keeps the order while its survey waits for the silent member. Only the end of the era voids it, and only a task in one
manager's memory [ends that](an-interrupted-command-takes-effect-long-afterwards.md).

**Fix.** The order lapses on the host's own clock if it waits 5 s for its claim, or 5 s for the logs. The takeover then goes on as any other, and
records the loss again. Reading the records does not count, or a long tail could never be accepted. The manager first refuses if a node of the disk's epochs is
down, and names it. An acceptance now also checks its era when the logs no longer show the loss, which it did not.

[The manager now renews the order](accept-loss-lapses-while-its-operator-waits.md) while the operator waits.

**What remains.** An interrupted command can act within those seconds, as any can. A node that the host cannot reach, and the manager can, still makes it wait.

**Tests.** `Checking.AnInterruptedAcceptanceGivesNothingUpLater`, `AcceptingALossNamesANodeThatIsDown`.

**Rejected.** Bounding only the survey: the order can also wait for a log set, or behind the host's own look at the loss. Ending the takeover
at the lapse: the host would stop looking for the logs' return.
