# After a power cut that killed one node, disks stayed shut and nothing was rebuilt

**Found by.** A review of the design, by a model. A trial had hung in the same way before.

**How it showed.** Every process was killed, and one node of four did not return. Twelve repair delays later its copies were still
missing, and disks that had used its log did not open.

**Cause.** A node that has restarted may be on an old copy of its drive, so it was doubted until its partner answered or was removed.
Waiting brings no evidence, and `node remove --force` takes the same risk later.

**Fix for pools.** After the repair delay a group is rebuilt from its survivor, and the dead node is recorded as unheard. Segments never change, so an old
survivor only lacks some: reads of those wait, and `status` names the node. A node that has been heard is listed with that boot, and is heard again after each
start. So it never drops a group that the members have not been compared with, whatever pools it came with before.

**Fix for logs.** A log in use raises a durable count four times a second, and renewals carry it to the host's other logs, which store it.
After the repair delay a takeover goes on without a silent log if each other one has reached what the rest remember of it, and is at most 3 s past that.
Otherwise it waits, as before. Counts are kept for each boot, so an old copy cannot catch up by running. The disk's record lists the skipped log.
If that comes back with later records it keeps them, and says so there, until `disk accept-loss`.

**What cannot be had.** Let a log be copied, take one more write with its partner, and be put back after a power cut, while the partner stays away. All that can be reached then
equals a power cut before that write. The writes at stake are those of the last 0.3 s, since the third log has the marks of the others. They are passed over, and reported once the partner is back, if:

- the copy is of the last second before the cut;
- the other two logs both go back to one instant. The metadata's marks then bound the loss;
- the last batch rots before the next start, which passes for a tear, and gives a warning at once.

If the third log stopped before the cut and no manager replaced it, a copy from 1 s before to 3 s after that passes too, and hides all writes since. An independent test, by a model, lost 20 s of writes so, which 0.8.1 kept by waiting.
The metadata cannot be a further witness there: the third log is replaced within seconds unless that is away too. A test that is expected to fail holds it.

**Cost.** Eight durable writes of 4 KiB a second on each log that a host renews with, which is 2.8 GB a day. A batch that overlaps them waits for them.
Both halves need level 6.

**Tried for logs, and undone.** In b0b155b3 a takeover went on after the repair delay if the others reached every stored mark.
An independent test, by a model, put one log back by 8 s and started its intact partner 90 s late. All 200 acknowledged writes were gone, with health `ok`.

**Tried for pools, and undone.** The same commit heard a node only once. That test started one without its pool. Its empty list counted as heard, and its real pool was then emptied of the only copies.
Making it wait for its pool hung 6 of 600 seeds: a pool that is really lost must be refilled unaided.

**Rejected.** Recording which pool is unheard: an old copy has the same identity. Counts in etcd: two commits a second for each drive. Counts as marks in the log's batches: an idle log would wrap.
A single copy of the counts: the power cut can tear it.

**Tests.** `FatalPowerCut.*`, `PowerCutJustAfterACopy.*`, `PowerCutWithAnOldPool.*`, and the simulator's `fatal_blackout`.
