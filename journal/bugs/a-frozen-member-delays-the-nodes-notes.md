# A frozen member of etcd took a failover past 3 s

**Found by.** An independent test of the fixes to restores, by a model. It came with [the wait for the nodes' notes](metadata-that-was-put-back-is-served.md).

**How it showed.** A host and a member of etcd froze together. Its disks served elsewhere after about 4 s in half of the runs.

**Cause.** A node read etcd before it wrote its note, and that read queued behind its own periodic one, which was stuck at the frozen member.

**Fix.** The manager, which has just got through, reads the lineage once and sends the whole note. A node that knows the same last start writes it with no read. What the manager saw at its
last inspection would not do: another manager may have started since, and that note would later refute a sound store.

**Cost.** None. A batch of commits costs one read of etcd, and not three.

**Test.** `PutBackMetadata.IsNotedByNodesWhoseOwnLooksAreStuck`.
