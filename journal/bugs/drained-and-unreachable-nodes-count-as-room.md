# Drained and unreachable nodes counted as room

**Found by.** Independent tests of the pool and of repair, by a model.

**How it showed.** With two of five nodes drained, or behind a firewall, the other three filled, and writes and trims hung. `status`
showed the pool 52% full. With one drained node of four, snapshots stayed in the log and could not be opened.

**Cause.** Room was added up over every node that sent heartbeats. Hosts acknowledged writes that no group could take, until the
logs were full. The margin and the trims' reserve were added up over yet another set: all nodes on record.

**Fix.** One function, `pool::takers_in`, says whose room counts, and one type, `admission::Room`, works out all figures from that.
Admission, the cleaner, rebalancing and `status` use them.

**Cost.** A node's room is gone from when it begins to drain, so in a nearly full pool a drain brings ENOSPC forward.

**Test.** `RoomTest.DrainedNodesNeitherAddNorTakeAny`, `RoomTest.NodesOutOfReachHaveNoneAndAreAwaitedUntilTheyAreGivenUp`.

**Set aside.** The report proposed counting only usable nodes. But a node whose file system is full is not usable, so three such
nodes would have left too few to tell, and writes would have hung where they should be refused. Leaving out every draining node has
the same fault where writes still need it, so it counts while the others span too few failure domains.
