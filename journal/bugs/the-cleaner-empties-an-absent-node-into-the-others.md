# The cleaner filled the other nodes while one was away, and guests got ENOSPC

Found by an independent test of the core on real processes, by a model. Three nodes at 62% live data, one stopped after `node away`: guests
wrote 4 MiB, the cleaner copied 460 MiB, and every write was refused until the node was back.

**Causes.**

1. The cleaner ranked a victim as if all its copies were freed. One with a copy on the absent node frees one usable copy, and its survivors take
   two. Over half live, it costs room, which made the cleaner more urgent.
2. `is_full` added the absent node back by its last report. That misses all deletions since, and the garbage that waits for the node. On three nodes
   it could hardly ever say "wait": one roomy node is of no use beside two full ones.
3. The erase of a returning node's garbage met the connection from before its absence, and was not repeated for 40 s. `ClientTest.AnEraseThatFindsItsConnectionDeadIsSentAgain` fails without the second call. It takes a loss of power: with a kill behind a short cut, it passed.

**Fix.** `cleaner::Gaps` takes out, before the ranking, each candidate that would cost room. It also bounds what one round puts on nodes outside
the victims' groups, since a move that frees room in all can still fill the one node that has none. A group that must move (a drain, a node given
up) may cost the guests' room once repair is at a standstill, since it may fit only without its garbage.

`is_full` is false while any node is awaited. That alone would have turned the refusals of a really full pool into waits whenever a node stops,
so a manager shows a node that leaves such a pool as full. Hosts refuse nothing for 15 s after a return, and an erase that fails at once is sent again.

**Thought of, and dropped.** Counting the absent node by its partners' reports: it fails on three nodes, as above. Telling a full pool from a busy
one by the absent node's last room: a busy pool is kept within a few MiB of full on purpose.

**Cost.** A pool that fills with new data during an absence makes writes wait until the node is back or given up, though the node may bring no room.
More garbage stays during an absence.

**Tests.** `CleaningRoom.TheCleanerDoesNotEmptyAnAbsentNodeIntoTheOthers` and `OverwritesWaitForAnAbsentNodeAndAreNeverRefused` failed before.
`APoolThatWasFullStillRefusesWhileANodeIsAbsent` and `ADrainEndsIfTheLiveDataFits` hold what the fix could have broken. The random simulator
never met this: its pools are either nearly empty, or filled with data that is seldom overwritten.

`APoolThatWasFull...` cannot require that the first write fails, since the lost node's margins go with it. Over 39 seeds at most 704 KiB passed first, so it allows 2 MiB, where it allowed 4.
