# A node's loss in the middle of a cleaning round wedged the pool

**Found by.** `CleaningRoom.TrimsFreeAPoolAfterALossThatDoesNotFit`, which failed after an unrelated change of a timer. Without that change 1 seed of 42 failed too.

**How it showed.** One surviving node was 0.7 MiB past what data may borrow, and the log owed 0.75 MiB. The trims were behind that write, so nothing was ever freed.

**Causes.** A round chose its victims while all nodes were up. After the loss all survivors went to the other two nodes, and one of those, which held no copy
of many victims, gained 26 MiB in 1.5 s, most of it before any view showed the loss. And rounds that knew of a loss could fill a node
up to the limit for pages, which is all that [destage may borrow](trims-free-nothing-above-the-guests-limit.md).

**Fix.** `Leeway` says how much may be shifted onto a node: it leaves what the logs owe, and room for pages. It counts the last 2 s of orders from their replies, since views
are late. It bounds a round's plan, and is asked again before each order.

**Cost.** Cleaning can pause for 2 s when it has just pushed a node into its reserve.

**Tried.** On paper: ending the round when the view changes, which comes too late. And holding the cleaner to the guests' limit: once destage has borrowed on both nodes, no victim could move.

**What remains.** If survivors go one way and no view ever shows why, as when only the host is cut from a node, about one order in 2 s still passes. Managers do not count each other's orders.
`LeewayTest.SurvivorsThatKeepGoingOneWayLeaveWhatDestageMayBorrow` is expected to fail. No cure has been tried. One run of a whole simulated cluster did not show it: with pools 77% full and the
host cut from one node, the fullest was seen at 84%, short of the reserve.

**Tests.** `LeewayTest`, and `CleaningRoom.ALossInTheMiddleOfARoundLeavesWhatDestageMayBorrow`, which failed on 13 seeds of 20 without the fix and on none of 100 with it.
