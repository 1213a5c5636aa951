# One live bad block kept a whole group from being rebuilt

**Found by.** A model's reading of the project's own notes.

**How it showed.** A block rotted on one node, and the partner died. All of that group stayed with one copy until the partner was removed.

**Cause.** The absent node might have the only good copy, and would have dropped it once the group had moved.

**Open.** In d7466315 the move finished, and that node was recorded as unheard. Readers that found every member's copy damaged waited for it.
An independent test, by a model, showed two harms. The cleaner reads dead blocks too, and waited while it kept destage out, so a guest's writes hung. And an unheard node that
[starts without its pool](a-power-cut-that-kills-a-node-needs-an-operator.md) passes for heard. It was undone. The first needs only that upkeep does not wait; the second must be cured first.

**What no system can do.** A node that cannot read the only good copy of a block still cannot be drained. A drain promises that no copy is missing,
and that block can only stay or be given up. Its partner has fetched the rest of the segment, so stopping and removing the node costs that block alone.
