# An order to a host that has lost the nodes waits for an hour

**Found by** an independent test of repair and failover, by a model.

**How it showed.** A host was cut from the nodes just as it was chosen for a dead host's disks. They had no host a minute later, with a third
one idle. `disk attach` and `disk detach` hung likewise.

**Cause.** An order was given up only when its host's heartbeats stopped, and failover starts no second move while one runs.

**Fix.** The one check that ends an order now also fails for a host that too few nodes hear, and says so.

**A mistake in the test.** My first test of the command cut the host and attached at once. It failed before the fix and after it, because
the attach succeeded: a host keeps its logs for a second.

**Tests.** `Witnesses.DisksMoveOnFromAHostThatLosesTheNodesAsItIsChosen` and `Witnesses.ACommandDoesNotWaitForAHostThatHasLostTheNodes`.
