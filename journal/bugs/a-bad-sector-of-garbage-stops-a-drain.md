# A drain waited for good for a block that no disk needed

**Found by.** A model, when it staged the known case of a node that cannot read the only good copy.

**How it showed.** The advice was to write the block again. Five minutes after that, the node still had its group.

**Cause.** A move waited for every unreadable block of a source that leaves, and a segment that is mostly live keeps its garbage.

**Fix.** After 30 s the move reads the maps, and goes on if only garbage is lacking. It looks again at what the new member has stored.

**Cost.** A walk of those layers' maps at each try. The drained node does not free that group's space.

**While a disk needs the block,** the whole group stayed closed on that node until 0.9.0. A read error that has lasted any given time equals one that passes just afterwards, so the node cannot be given up unasked.
But the rest need not wait. The move now stores the segment with a hole, and records the old node as unheard, as it does a dead one. That state existed, so no new one was needed:
the members keep asking the node, it drops nothing, and `node remove` refuses it while it runs.

That alone would have turned a guest's EIO after 30 s into a wait without end, since readers wait for unheard nodes. So a reader whose members all lack a block now asks those that run.

`status` still called such a node drained, since it counted only the groups that name a node. It now counts as `node remove` does, and gives the cause.

**Tests.** `BadSectors.*`: the block is written again, or the sector recovers, and the node can then be removed.
