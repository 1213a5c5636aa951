# Drives that failed for a while cost a block its other sectors for good

**Found by.** Inferred from the rule in destage-by-reference.md, and then shown on real processes by an independent test of
histories, by a model.

**How it showed.** Both drives of a block failed reads for 12 s, while a guest wrote 512 bytes of it. The drives came back whole.
The other seven sectors gave EIO for ever.

**Cause.** Destage completes a partial block from what lies under it. After five seconds without a good copy it stored the block
with the rest marked as lost, which hid the old block.

**Fix.** Destage no longer has to decide whether the block is gone. If it cannot read it, it stores the write as a patch, as it
does over a clone's image, and the old block stays where it is. A later write merges into that patch, and one that fills it makes
it an ordinary block. Sectors are now marked as lost in two cases only: the block's own patch is damaged or missing in every copy,
since nothing else says which sectors it replaced; or a process of 0.3.0 or earlier is on record, so that patches may not be made.
In both, nodes now tell a failed read from a damaged block, and a missing segment counts only after a certain read of the chain.
That read was a plain one, which a paused etcd may answer from an older state: a lead from reading, never shown.

**Cost.** One bad block makes patches of the other partial blocks among the same 256. Each takes a block more in the pool until it
is written again. While a drive fails every read, destage waits for it. A node of 0.3.0 still gives a failed read as damage, so
the old loss is possible until the upgrade is finished.

**Test.** `tests/unit/host/unreadable_bases_test.cc`. Two older tests read such a block through the host that had written it, and
expected EIO. That host has the block in its cache, and now gives the right bytes, so they read through a host that has nothing
cached.

**What else was tried.** A longer wait before giving up only moves the limit. Waiting for ever wedges a disk over one bad sector
of a drive. Patching after a mere timeout was considered and dropped: it would make patches under overload. The first tests failed
every read of the drives and expected destage to go on. Such a drive now counts as down, so they flip a bit and flip it back.
