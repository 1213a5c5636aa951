# A dead node counted in the pool's use and capacity

**Found by** a trial of the operator's tools, by a model. After a rebuild, with health `ok`, `status` showed 330 MiB for 257.

**Cause.** Managers keep each node's last report, since repair needs it, and `status` added them all up. `top` and the page added up the nodes' rows again by themselves. The log had the same fault,
as had a failed drive, the free space of a draining node, and `unsettled_bytes`, which a dead node kept above zero.

**Fix.** One function says what a node adds to the totals, and `top` and the page take them from the status. A node's own row keeps its last figures.

**A wrong first version** left a stopped node out of `unsettled_bytes` too. That figure tells an operator when logs hold nothing, and a stopped node's log still does. It counts for as long as the node is in a group.

**Set aside.** Counting a node that is only away. Admission does not count its room either, and with both its use and its capacity left out the percentage hardly moves.

**Tests.** `SpaceTotals.*`, `Activity.TakesTheClustersSpaceFromItsStatus`.
