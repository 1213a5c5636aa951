# A completed migration left the VM refused its own disk

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** The destination's host had once lost the disk to a failover. The VM's first write closed its
connection, and every reconnection was refused.

**Cause.** That host was displaced and not yet barred. The source's reconnection barred it, and the destination's hold
had not been marked as past the bar.

**Fix.** A hold that is granted under a leave is always past the bar.

**Cost.** None.

**Test.** `tests/unit/host/migration_test.cc`: `ReachesAHostThatLostTheDiskToAFailover`.

**Rejected.** Having `disk migrate` take the host off the displaced: it can be displaced after the command.
