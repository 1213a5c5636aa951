# Running nodes obeyed another cluster's metadata

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Managers were pointed at another etcd for 20 s, and every node emptied its log. After an operator's etcd came back empty, `status` advised `resume-deletion`, which erased the pool, and no node started again.

**Cause.** A manager founds a cluster in any empty store. A node compared the cluster's id only as it started.

**Fix.** Reads, commits and heartbeats name their sender's cluster, and a manager of another refuses them. A manager that has known a cluster, or heard of one, founds none. `status` says both.

**Not taken.** A check in the node's look at the metadata. It comes once a second, and a reclaim could come first.

**Tests.** In `PutBackMetadata`: `OfAnotherClusterTakesNothingFromRunningNodes` and `ThatIsEmptyBecomesNoNewClusterUnderARunningOne`.
