# A VM reconnected to another snapshot of the same name

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** After `snapshot rm` and `snapshot create`, or after two disks swapped names, a read-only drive gave
the other snapshot's bytes, with no error.

**Cause.** QEMU reconnects by name, and snapshots have no holds.

**Fix.** `disk attach` prints `DISK@SNAPSHOT~LAYER`, and a host refuses that name if the snapshot has another layer. It
is printed only once every host can read it.

**Cost.** XML that names a snapshot must be printed again when the snapshot is replaced.

**Test.** `tests/unit/host/holds_test.cc`: `ASnapshotsReaderGetsNoOtherByItsName`.

**Rejected.** Remembering which process had which snapshot: a restart of the host forgets it, and a backup program opens
one name again by right. The snapshot's intent as its identity: those of one command share it.

## Plain names

A name that was typed, or printed by 0.3.0, still opened whichever snapshot had it. Both objections to remembering had answers: keep it in etcd, and
only for QEMU, which reconnects unasked. Its first opening of a plain name stores the layer under `former/`, whose entries managers of every
release since 0.3.0 already drop when their process exits.

**Cost.** A commit at that opening. A QEMU that runs on must be given the printed name to get the next snapshot of that name.

**Test.** Holding.AQemuGetsNoOtherSnapshotByAPlainName; `test_a_plain_snapshot_name_is_not_swapped_under_its_reader`.

**Rejected.** Refusing a process that is older than the snapshot: that needs clocks that agree, and refuses every new snapshot.

**What is left.** A reader that is remote or behind a proxy looks like a new one. An entry for its address could never be dropped, and would refuse
tomorrow's backup for ever; so would refusing plain names there. `test_a_plain_snapshot_name_is_not_swapped_behind_a_proxy` is expected to fail.

**Tried, and taken out.** Such an entry, for each address and for all proxies of a host together. The test above then passed. But a remote reader that had closed the snapshot was refused the next one
of that name five minutes later, as a nightly backup would be. Dropping the entry at a goodbye was not built: it needs one for each connection, and a reader that is killed would still leave its own for ever.

**Also tried.** An entry for every local process, not only QEMU. `KnownFaultsByName.AReaderDoesNotReconnectToAnotherSnapshot`, which is expected to fail, then held. But a program that had closed a snapshot
properly was refused the next one of that name.
