# A manager that is cut from a sound node moves all its copies away

**Found by** a model's reading of the code, as a lead. A staged test then showed it.

**How it showed.** With two managers, the one that leads repair lost one node. After the repair delay, all twelve of that node's groups were
being rebuilt elsewhere, though every other process reached it.

**Cause.** A manager was fit for background work if it heard any two nodes.

**Fix.** Managers already tell each other how many nodes they hear. One that has heard fewer than a peer for a second has no share of
failover, repair or cleaning, and tells its peers so. The second keeps the work from changing hands at each node's death, which managers
notice at slightly different moments.

A lone manager has no peer, so it has hosts, in turn, ask the node's log, pool and shards how they are. While they work, the node keeps its copies and `status` names the link.

That ends after an hour, or as soon as another node is really down. Without a manager the node's copies are not mended or cleaned, and cannot be rebuilt from, so to leave them for good would risk data to save work.

**Test.** `Outheard.ManagerDoesNotEmptyANodeThatOnlyItHasLost`, `Verdicts.ALoneManagerDoesNotEmptyANodeThatHostsReach` and `ANodeThatOnlyHostsReachIsRebuiltOnceItsDriveFails`.
