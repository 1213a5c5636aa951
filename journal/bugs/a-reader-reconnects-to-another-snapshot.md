# A VM reconnected to another snapshot of the same name

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** After `snapshot rm` and `snapshot create`, or after two disks swapped names, a read-only drive gave
the other snapshot's bytes, with no error.

**Cause.** QEMU reconnects by name, and snapshots have no holds.

**Fix.** `disk attach` prints `DISK@SNAPSHOT~LAYER`, and a host refuses that name if the snapshot has another layer. It
is printed only once every host can read it.

**Cost.** XML that names a snapshot must be printed again when the snapshot is replaced. A plain name, typed or printed
by 0.3.0, opens whichever snapshot has it now.

**Test.** `tests/unit/host/holds_test.cc`: `ASnapshotsReaderGetsNoOtherByItsName`.

**Rejected.** Remembering which process had which snapshot: a restart of the host forgets it, and a backup program opens
one name again by right. The snapshot's intent as its identity: those of one command share it.
