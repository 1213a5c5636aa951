# A tool that only read a disk spoilt its VM's save

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** A snapshot was taken while a backup read a saved VM's disk. After a rollback to it, the restore was refused. So it was after `disk detach --force`.

**Cause.** A lone tool is recorded as the writer, and counts as having written unless the disk's last record is known.

**Fix.** A snapshot judges by its cut.

**What remains.** A forced detach commits while the tool is still connected, and may yet write. `allow-resume` lets that save in.

**Tests.** `VmOrders.ASaveFitsASnapshotThatWasTakenWhileAToolOnlyRead`. `ASaveOutlastsAForcedDetachOfAToolThatOnlyRead` is expected to fail.
