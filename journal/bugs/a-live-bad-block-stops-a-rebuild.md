# One live bad block kept a whole group from being rebuilt

**Found by.** A model's reading of the project's own notes.

**How it showed.** A block rotted on one node, and the partner died. All of that group stayed with one copy until the partner was removed.

**Cause.** The absent node might have the only good copy, and would have dropped it once the group had moved.

**Fix.** After the repair delay the move finishes, and that node is recorded as [unheard](a-power-cut-that-kills-a-node-needs-an-operator.md). The error for the block says that it may come back,
and a guest's read tries again, as for a missing segment. To all other readers it is damage as before.

**Tried, and undone.** In d7466315 every reader waited for the node. An independent test, by a model, showed that the cleaner reads dead blocks too, and waited while it kept destage out, so a guest's writes hung.

**That fix bred a bug,** which another such test found: a read of over 256 KiB takes its own path, and got EIO.

**Test.** `LostNodes.OneIsRebuiltPastABadBlockWhichItGivesIfItComesBack`.

**What no system can do.** A node that cannot read the only good copy of a block still cannot be drained. A drain promises that no copy is missing,
and that block can only stay or be given up. Its partner has fetched the rest of the segment, so stopping and removing the node costs that block alone.
