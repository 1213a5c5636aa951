# An interrupted `accept-loss` gives writes up later

Open, with no test yet.

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** Two logs were hidden and the third node was dead. `accept-loss` waited, naming no node, and was interrupted. When that node
returned the loss was accepted, and with both logs back the disk read older bytes. It took a manager's restart, or the node's return within 7 s.

**Cause.** The host keeps the order while its survey waits for the silent member. Only the end of the era voids it, and only a task in one
manager's memory [ends that](an-interrupted-command-takes-effect-long-afterwards.md).

**To try.** Bound a survey that accepts a loss to a few seconds, and then refuse, naming the node.
