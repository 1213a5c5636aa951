# `host drain` missed a VM after a failover

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A host was down long enough for a failover, and its VM stayed idle afterwards. `host drain` exited 0, while `disk detach` said that the disk was in use there.

**Cause.** It looked at the disks that the host owned. A failover moves the owner, and leaves the attachment.

**Fix.** It reads every disk's record, and asks `check_unused` about those with an attachment on that host. That also finds a migration's destination that has not written.

**Cost.** One scan of the disks' records for each command.

**Test.** `MigratingVm.DrainingAHostNamesAnIdleVmWhoseDiskAFailoverHasMoved`.
