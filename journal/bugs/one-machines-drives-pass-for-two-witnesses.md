# While two nodes of several drives are down, a second client takes a connected VM's disk

**Found by** an independent test of repair and failover, by a model.

**How it showed.** Two of three machines were killed. A second client opened a disk on another host, waited, and had the disk when the
nodes returned. `status` said of every host that it could not serve.

**Cause.** Witnesses were counted by log, so the two drives of the last machine passed for two. A host uses one log in each failure domain,
so every host looked faint. Failover does nothing when no host is heard, but the answer to a host's question had no such guard.

**Fix.** Witnesses count by failure domain. And a host that runs is not called silent while the nodes hear no other host either. That
second half closes the same race after a cut between all hosts and all nodes, which I found by looking for the same mistake.

**Tests.** `Witnesses.OnOneMachineCountAsOne`, and `Witnesses.ThatNoHostReachesMakeNoHostSilent`, which fails on one seed of three without the fix.
