# With no manager, two nodes that restart in turn stop a disk

**Not fixed.** No data is lost, and the disk goes on as soon as a manager and etcd are back.

**Found by.** An independent test that checked recorded histories, by a model.

**How it showed.** With the manager down, one of three nodes restarted, and then another. All three ran, but reads and writes waited.

**Cause.** An epoch names boots. A node that has restarted refuses its appends and leases, and a new epoch needs a commit.

**Why the plain fix is unsafe.** It would let the owner go on in the old epoch with a node's new boot. But the owner cannot tell an outage of the managers from being cut off from them, and in that
case it may have been replaced. The takeover fenced two of the three logs, and fences are kept in memory: that refusal of other boots is what makes them last.
Once one of the two had restarted, the old owner would have two logs again. It would acknowledge writes that the new owner never sees, and serve old bytes.

**Nor is it enough to keep fences on the drive.** A node that comes back on an old copy of its drive, which is promised to be survived, has forgotten the fence too. The owner cannot
detect that: a copy from between its last write and the fence has every record that it knows of.

**What might be safe.** Fences on the drive, and an owner that goes on with a new boot only after every member of the epoch has said that it is not fenced. Of two fenced
logs only one may be old at a time. That changes the log's format and the rules of a survey, which treats another boot as unsure, and a node would have to serve before it has registered.
It was not attempted: it puts the fencing of every takeover at risk, to shorten a wait that takes three faults.

**Test.** `tests/cluster/test_restarts_without_managers.py`, which is expected to fail.
