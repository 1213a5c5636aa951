# After a power cut that killed one node, disks stayed shut and nothing was rebuilt

**Found by.** A review of the design, by a model. A trial had hung in the same way before.

**How it showed.** Every process was killed, and one node of four did not return. Twelve repair delays later its copies were still
missing, and disks that had used its log did not open. `status` advised a `node remove` that was refused.

**Cause.** A node that has restarted may be on an old copy of its drive, so it was doubted until its partner answered or was removed.
Waiting brings no evidence, and `node remove --force` takes the same risk later.

**Open.** Both halves of a cure were built in b0b155b3, and undone, since each lost data that 0.8.0 keeps. `status` now names the log that a takeover has waited 15 s for, and advises the command that works.

**What cannot be had.** A write is on two logs, and the third hears of it within 0.3 s. Let the host stop in that time, one of the two be
put back to a copy from before the write, and the other stay away. All that can be reached then equals a power cut with no such write. So
a disk that opens unaided can lose an acknowledged write, though only one node has lost storage.

**Tried for logs, and undone.** A takeover went on without a log after the repair delay, with a warning, if the others reached every stored mark.
An independent test, by a model, put one log back and started its intact partner 90 s late. All 200 acknowledged writes were gone, with health `ok`, where 0.8.0 waited and lost none.
A wait is better than that. The simulator's new fault had demanded the unaided opening, and now removes the node.

Left to try: let a log prove that it is no old copy, by a counter that is kept off its drive.

**Tried for pools, and undone.** After the repair delay a group was rebuilt from its survivor, and the lost node was recorded as unheard, so that it would hand over what it had.
The same test started such a node once without its pool. Its empty list counted as heard, and its real pool was then emptied of the only copies.
I made an unheard node wait for its pool. That cured the find, but 6 of 600 seeds hung: a pool that is really lost must be refilled unaided.

Left to try: record which pool is unheard, and not only which node; or have a leaver hand over the missing segments that a map names.

**What failed.** At first no disk opened. A manager that has never heard a node gives its pool no size, and `Directory::update` then dropped
the figure by which a view shows a node as lost.

**Tests.** `FatalPowerCut.*`, of which two are expected to fail and two hold what the cure broke, and the simulator's `fatal_blackout`.
