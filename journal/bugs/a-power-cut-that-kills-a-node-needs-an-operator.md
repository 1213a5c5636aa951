# After a power cut that killed one node, disks stayed shut and nothing was rebuilt

**Found by.** A review of the design, by a model. A trial had hung in the same way before.

**How it showed.** Every process was killed, and one node of four did not return. Twelve repair delays later its copies were still
missing, and disks that had used its log did not open. `status` advised a `node remove` that was refused.

**Cause.** A node that has restarted may be on an old copy of its drive, so it was doubted until its partner answered or was removed.
Waiting brings no evidence, and `node remove --force` takes the same risk later.

**Fix.**

- Pools. After the repair delay a group is rebuilt from its survivor, and the lost node is recorded as unheard, so that it hands over
  what it has if it returns. Reads of a segment that the survivor lacks wait for it, as before. Health is not `ok` until a manager has
  looked for every segment that a map names.
- Logs. A takeover goes on without a log once the managers call its node lost and the host has waited a minute, if the other logs reach
  every stored mark. The disk then has the warning that a last write may be missing. If they fall short it goes on waiting.
- `status` names the log that a takeover has waited 15 s for.

**What cannot be had.** A write is on two logs, and the third hears of it within 0.3 s. Let the host stop in that time, one of the two be
put back to a copy from before the write, and the other stay away. All that can be reached then equals a power cut with no such write. So
either both cases wait, or both serve. They now serve, once the absent node counts as a second loss of storage, and with the warning.

**What failed.** At first no disk opened. A manager that has never heard a node gives its pool no size, and `Directory::update` then dropped
the figure by which a view shows a node as lost.

**Cost.** Those disks wait for the repair delay, their saved VMs are refused, and each has a warning to clear. Each manager reads all maps
once, and again at each start until the node is removed.

**Tests.** `FatalPowerCut.*`, and the simulator's `fatal_blackout`.
