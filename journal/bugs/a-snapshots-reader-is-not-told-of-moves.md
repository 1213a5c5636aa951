# A snapshot's reader was not told when its blocks moved

**Found by** an independent test of upgrades and keys, by a model.

**How it showed.** A VM had a snapshot as a read-only disk, and the cleaner moved its blocks. When the managers later went down, the VM's next read hung. With the master key missing it got EIO.

**Cause.** The cleaner told only the owners of disks above the layer. Nothing records who reads a snapshot, so a reader found out by missing a segment, and needed the metadata then.

**Fix.** The cleaner tells every host, and open snapshots load the new maps and keys before the host answers.

**Cost.** A call to each host for each change to a snapshot's layer. A host that does not answer costs such a round up to 2 s.

**What stays.** The cleaner waits only for owners. If it waited for every host, one that is switched off would keep all snapshots' garbage. So a reader whose host is cut off from the managers during the move
waits until it reaches one: `MovedBlocks.ShouldStayForASnapshotsReaderThatNoManagerReaches` is expected to fail. The cure is a record of readers.

**Test.** `MovedBlocks.AreReadFromASnapshotWhileNoManagerAnswers`.
