# One live bad block kept a whole group from being rebuilt

**Found by.** A model's reading of the project's own notes.

**How it showed.** A block rotted on one node, and the partner died. All of that group stayed with one copy until the partner was removed.

**Cause.** The absent node might have the only good copy, and would have dropped it once the group had moved.

**Fix.** The move finishes, and that node is recorded as unheard, so it keeps the group and is compared with it when it returns. A reader that finds
every member's copy damaged asks the unheard nodes too, and so waits as before. Until then the block counts as out of reach, and not as lost.

**Cost.** None.

**Test.** `LostNodes.OneIsRebuiltPastABadBlockWhichItGivesIfItComesBack`.

**What no system can do.** A node that cannot read the only good copy of a block still cannot be drained. A drain promises that no copy is missing,
and that block can only stay or be given up. Its partner has fetched the rest of the segment, so stopping and removing the node costs that block alone.
