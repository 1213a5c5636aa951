# Renaming a disk stranded a VM that read its snapshot

**Found by** an independent test of VMs and their clients, by a model.

**How it showed.** The rename succeeded and the VM read on. After its host's next restart it could not reconnect, and the guest got EIO.

**Cause.** A snapshot's reader holds nothing, and the host looked the disk up by name, though the printed name says which layer it means.

**Fix.** If such a name leads nowhere, or to another snapshot, the host looks for the layer among all snapshots. A dirty bitmap is still refused, since
its base has only a name. So is a plain name, which may now be meant for the other disk.

**Cost.** One scan of the snapshots for each such opening.

**Test.** Holding.ASnapshotsReaderFindsItAfterItsDiskIsRenamed, in tests/unit/host.
