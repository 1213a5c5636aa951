# A group was called whole without the node that had it, which then deleted it

**Found by.** Reading, by a model, for the cause beneath [another bug](a-returning-node-drops-the-only-good-copy.md). That fix mends segments
with holes. It does nothing for those that the members lack altogether, since nobody knows of them.

**How it showed.** In staged tests and the simulator. Each time one node's storage was lost at most, and segments were gone for good:

1. A node starts on an old copy of its pool. Its partner is removed by force, or starts as a new node, and later returns whole.
2. As above, but the partner only cannot read its index at one start. It listed the little that it knew, was replaced, and deleted the
   group at its next start. No command is needed. With nowhere to move to, it was even verified, and vouched for the old copy.
3. The nodes of a lost group return during the walk that decides on its reuse. The walk finds nothing missing, because they are back.
   The group goes to other nodes, empty.

**Cause.** A copy counted as whole if it was made "from every member that still exists". That is a guess, and nothing recorded that it
was one. The node that could have corrected it saw only that it had left the group.

**Fix.** The record keeps the guess. When no source is verified, the members that are gone or leave become `unheard`, and so do all those of a group that is reused.
An unheard node drops nothing. Once it serves, every member catches up from it, and only the commit after that takes it off the list. Until then health
is `degraded`, and `node remove` refuses it. A pool that could not read its index refuses to catch up, so it is neither verified nor heard.
A former member also waits for an answer from a verified member before it drops a group.

The cleaner lists and erases on unheard nodes too. Otherwise a garbage segment that such a node cannot read would hold it up for ever, and
garbage that does not fit on the members would be copied again and again.

**Cost.** One new field, which older versions carry along and ignore: the protection needs the manager and the returning node upgraded. A node that never
returns leaves 8 bytes in each such record. Garbage may be copied once before the cleaner gets to it. While a member cannot read its index and has
nowhere to move to, its restarted partners stay unverified. Nothing on a request's path.

**Tests.** `Unheard.*` in `tests/unit/repair`, `GivenUp.*` in `tests/unit/host`, and the simulator's `give_up_too_soon`, which failed one seed in 400 before.

**Rejected.** Having every leaver give all that the members lack: after an ordinary rebuild that is everything deleted since, and may fill the pool.
Asking the maps first: a walk for each group of each returning node, and their pages may be among what is missing. Making the node a member again, as
after a restore: it would have to copy all that is new, only to be trimmed. Comparing the nodes' records when a group is reused: that closes only the third way.

**Also read, and found sound.** The cleaner forgets an absorbed layer by the map and not by what is in stock, and erases nothing if a page cannot be read.
Rot that nobody has read is found by the rebuild, which reads every block, so the new member has the flaw that the leaver mends.
