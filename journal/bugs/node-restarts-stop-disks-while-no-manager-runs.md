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

**Tried, and taken out.** The owner went on with a member's new boot once every other member had granted it a lease, asked for after that boot was first seen. So no log that could remember
a fence had one. The find's script and the cluster test both passed. But a takeover may be half done: it has the testimony of the old boot, and fences a second log a moment later. The old owner then
has the restarted log and the third. Staged in the simulator, it acknowledged a write after the new owner had begun its epoch, on 3 seeds of 3.

**What might be safe.** The other members would have to record that the owner has taken up the new boot, and tell every later survey, which would then discard the old boot's testimony. That
changes the rules of a survey, and a host of an earlier release would not follow them. It puts the fencing of every takeover at risk, to shorten a wait that takes three faults.

**Test.** `tests/cluster/test_restarts_without_managers.py`, which is expected to fail. `Takeover.ALogThatRestartsInTheMiddleGivesTheOldOwnerNoSecondCopy` is the staging above, for whoever tries next.
