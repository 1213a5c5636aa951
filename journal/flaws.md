# Flaws: segments that a pool does not hold whole

A pool used to know three things about bad data, each in its own way. A *hollow* segment, whose log was missing, was erased and
put on a list in memory. A *suspect* was tried once. A segment that was rebuilt with holes was not known at all. Between them they
made eight bugs: data erased for a mount that was late, damage forgotten, alarms that ended too soon, and alarms that never ended.

Now there is one state. A segment with a bad block stays in the catalog like any other, and has a *flaw*.

| Question | Answer |
|---|---|
| Who deletes it? | The cleaner, when no map names it, and the node, when it leaves the group. Neither has to know of flaws |
| Who mends it? | The node, every second or so, and the comparison after a restart |
| How does it outlast a restart? | By a *mark*, an entry of the index with no runs. A hollow one needs none, since its pins are missing again |
| What do others see? | Its good blocks. The rest are damaged, or *unreadable* if a read failed or the log is missing |
| What does `status` say? | `degraded`, with its bytes |
| And if every copy was read, and the block is wrong in all? | The flaw is *hopeless*, and is neither tried again nor counted. The block may be garbage, which only the maps can tell: `check` asks them |

## What was considered

- **Keeping hollow tables outside the catalog.** Then something must decide when they are garbage. A partner's word is not enough
  after a power cut, when none is verified. The cleaner already decides that for everything in an inventory.
- **A bit in the segment's own entry.** An entry changes only with a new serial, which all its parts must share. Parts may lie in
  two pages, so a torn write would lose the segment.
- **Marking after a copy with holes is stored.** A crash between the two leaves holes that nothing knows of. The mark goes out
  with the data, and a start frees a mark that has no segment.

## What counts as proof of a loss

Only destage writes a loss down, and only when a guest writes into a block whose patch it cannot read. Three things once passed for
proof and are none: a shard's zero seal, since a shard knows nothing of flaws; "no such segment" from a pool that has not read its
whole index; and a failed read. So a pool that cannot tell refuses, and destage asks the pools themselves before it gives a patch up.

A block has one patch, so destage can only wait for one that may come back. Patches that stack would end the wait, at the price of a
new map format.

## What is left

Patches on nodes that had all been removed counted as lost. They now [wait for an operator's word](bugs/patches-on-removed-nodes-are-given-up.md).

A hopeless flaw on a live block does not show in `status`. Only `check` reports it.
