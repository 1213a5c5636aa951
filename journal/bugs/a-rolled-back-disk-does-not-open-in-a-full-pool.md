# A disk did not open after a rollback past a snapshot that was stuck in the log

**Found by.** Recorded during development, and shown on real processes by an independent tester, a model.

**How it showed.** Another file had filled the pools' file system. `disk rollback` exited 0, and the disk then refused every client until there was room.

**Cause.** The disk's tail belongs to the later snapshot, and must be destaged before anything is laid on the earlier one. Until then it served nobody.

**Fix.** Nothing has been written since the rollback, so the disk is exactly the layer that it went back to. If the tail is not destaged within 10 s, a client reads
that layer, under the disk's lease. Its writes get ENOSPC while destage has no room, and otherwise wait. Once the tail is destaged, the connection closes, and the next is an ordinary one.

**Set aside.** Taking writes too. They would follow the later snapshot's records in one log, which every reader and takeover would have to tell apart, and a
pool that cannot destage refuses them anyway.

**Cost.** Such an opening takes 10 s.

**Tried: taking trims.** They were logged behind the stuck snapshot's records, and reads laid those past the last cut over the layer. That test then held, and the zeros outlasted a takeover and the return of room.
It was taken out, because trimmed bytes came back in two cases: once the disk was given a snapshot, and on a new connection after a rollback to one stuck snapshot past another. Both readers rely on the layers since
the rollback being empty, and so does a host of 0.5.0. A whole fix must pick the records of each ancestor out of the tail, and wait until every host does. Such a trim frees nothing while the snapshot lasts.

**Fix, of trims.** That was then built: reads see only the records whose cut is an ancestor of the writable layer. Trims are taken from level 6, when every host reads so.
`Wedged.ADiskThatWasRolledBackSoTakesTrims` and `SuchTrimsShowOnlyInTheSnapshotsThatFollowThem` hold both cases.

**Test.** `Wedged.ARollbackPastSuchASnapshotKeepsIt`, which expected the refusal, and `Wedged.ItsClientReadsMeanwhileAndWritesOnceThereIsRoom`.

## When the layer that it went back to was in the log too

The disk still did not open after a rollback to one stuck snapshot past another, or once it had been given a snapshot after any such rollback. Both were recorded during development.

**Cause.** The reader took the writable layer's parent, and waited for it to be destaged.

**Fix.** The layers since the rollback are empty, so they are passed over. If the layer below them is a cut, the tail's overlay is built again from the records up to that cut, and ordinary
reads serve it. The tenure ends when that cut is destaged, before a later write can enter the view.

**Cost.** The client must reconnect then, and may have to once more when the later snapshots have been destaged.

**Tests.** `Wedged.ARollbackToOneSuchSnapshotPastAnotherOpens`, which was expected to fail. `ADiskOpensAfterSnapshotsThatFollowSuchARollback` reads a later snapshot's bytes if the empty layers are not passed over.
