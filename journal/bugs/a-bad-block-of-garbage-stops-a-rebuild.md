# One bad block of garbage kept a group from being rebuilt

**Found by.** An independent test of the pool, by a model.

**How it showed.** A block that had been written over rotted on one node, and the partner died. That group never moved.

**Cause.** While a member is only away, damage stops a move, since that member may have the only good copy. Nothing asked whether
the block was needed.

**Fix.** The manager reads the map of the segment's layer (`manager/repair/garbage.cc`). If the sources give every block that it
names, the new node stores what there is, and is then asked for those blocks itself. A bad block that is live still holds the move.

**Cost.** While a live block does, each retry reads the layers' records and one map, about every 10 s.

**Test.** `tests/unit/host/lost_nodes_test.cc`: `OneIsRebuiltPastABadBlockOnlyIfThatIsGarbage`.

**Tried or rejected.** Letting the new node join beside the absent one: health could not be `ok`, and the planner knows no such group.
