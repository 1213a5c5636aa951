# A tool that only read a disk spoilt its VM's save

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** A snapshot was taken while a backup read a saved VM's disk. After a rollback to it, the restore was refused. So it was after `disk detach --force`.

**Cause.** A lone tool is recorded as the writer, and counts as having written unless the disk's last record is known.

**Fix.** A snapshot judges by its cut. A forced detach judges by the last record, and the tool's first write waits for that commit. A VM's first write does not wait, so a VM still counts as having written.

**Tests.** `VmOrders.ASaveFitsASnapshotThatWasTakenWhileAToolOnlyRead`, `ASaveOutlastsAForcedDetachOfAToolThatOnlyRead` and `ButNotOfOneThatWritesMeanwhile`.
