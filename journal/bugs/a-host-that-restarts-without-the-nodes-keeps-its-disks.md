# A host that restarts without reaching the nodes keeps its disks

**Found by** an independent test of repair and failover, by a model.

**How it showed.** The disks never moved, and a snapshot of one never ended.

**Cause.** Failover judges a host's present session. No node had ever heard that one, and an unheard host was not lost while its heartbeats
arrived. Commands likewise sent the disk back to the restarted host.

**Fix.** A host that has reported too few logs, and that too few nodes have heard for 5 s, is faint even if none ever heard it. Commands pass
such a host over.

**Test.** `Witnesses.DisksLeaveAHostThatRestartsWithoutTheNodes`.
