# After a power cut that killed one node, disks stayed shut and nothing was rebuilt

**Found by.** A review of the design, by a model. A trial had hung in the same way before.

**How it showed.** Every process was killed, and one node of four did not return. Twelve repair delays later its copies were still
missing, and disks that had used its log did not open.

**Cause.** A node that has restarted may be on an old copy of its drive, so it was doubted until its partner answered or was removed.
Waiting brings no evidence, and `node remove --force` takes the same risk later.

**Fix for pools.** After the repair delay a group is rebuilt from its survivor, and the dead node is recorded as unheard. Segments never change, so an old
survivor only lacks some: reads of those wait, and `status` names the node. A node that has been heard is listed with that boot, and is heard again after each
start. So it never drops a group that the members have not been compared with, whatever pools it came with before.
It needs level 6. A start [without the pool](a-blank-pool-frees-the-last-copies-in-its-log.md) can still cost what was unsettled in the log.

**Open for logs: no cure is safe.** Disks that [were in use](../ended-epochs.md) wait until the node is back, removed or [skipped](../start-without.md). Let a log be copied, take one more write with its partner, and be put back after a power cut, while the partner stays away.
All that can be reached then equals a power cut before that write. So whatever opens the disk unaided after an ordinary cut also opens it here, and loses an acknowledged write, though only one node has lost storage.
Only a third durable copy before each answer would tell the two apart.

**Tried with counts, and undone.** In 9ee4023e each log in use raised a durable count four times a second, and renewals carried it to the host's other logs.
After the repair delay a takeover skipped a silent log if each other one had reached what the rest remembered of it, and was at most 3 s past that. A skipped log kept and reported its later records.
That found out any copy older than a second, while the third log ran. An independent test, by a model, lost 40 of 40 writes with a younger copy. It also stopped the third log and the managers
as the copy was taken, and lost all 200 writes of the next 20 s. 0.8.1 waits, and keeps them. Batches also waited behind the counts' writes.

**Tried before that, and undone.** In b0b155b3 a takeover went on after the repair delay if the others reached every stored mark.
An independent test, by a model, put one log back by 8 s and started its intact partner 90 s late. All 200 acknowledged writes were gone, with health `ok`.

**Tried for pools, and undone.** The same commit heard a node only once. That test started one without its pool. Its empty list counted as heard, and its real pool was then emptied of the only copies.
Making it wait for its pool hung 6 of 600 seeds: a pool that is really lost must be refilled unaided.

**Rejected.** Recording which pool is unheard: an old copy has the same identity.

**Tests.** `FatalPowerCut.*`, `PowerCutWithAnOldPool.*`, and the simulator's `fatal_blackout`.
