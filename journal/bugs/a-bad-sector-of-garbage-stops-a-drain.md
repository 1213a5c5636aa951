# A drain waited for good for a block that no disk needed

**Found by.** A model, when it staged the known case of a node that cannot read the only good copy.

**How it showed.** The advice was to write the block again. Five minutes after that, the node still had its group.

**Cause.** A move waited for every unreadable block of a source that leaves, and a segment that is mostly live keeps its garbage.

**Fix.** After 30 s the move reads the maps, and goes on if only garbage is lacking. It looks again at what the new member has stored.

**Cost.** A walk of those layers' maps at each try. The drained node does not free that group's space.

**No cure while a disk needs the block.** "Drained" says that the node can go and no copy is missing. A read error that has lasted any given time equals one that passes just afterwards,
so calling it drained would have the operator throw away the only copy. That choice is `node remove --force`.

**Test.** `KnownDriveFaults.ANodeThatCannotReadTheOnlyGoodCopyIsDrained`. Its first half is expected to fail, and its second failed without the fix.
