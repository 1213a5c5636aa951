# With no master key, a pause stranded a host's disks

**Found by** an independent test of upgrades and keys, by a model.

**How it showed.** No manager had the master key, and a host was paused for 4 s. Its disks failed over to hosts that could not open them. It still had their keys, but never got them back.

**Cause.** To hand a disk over, an owner opens and destages it. The asker took its `kNoKey` as final.

**Fix.** It takes the disk over, as it does from an owner that lacks the room to destage.

**What failed.** That alone never ended: each request made the owner claim the disk anew, and so the asker lost its own claim. An owner now fetches the keys before it tries again.

**Test.** `MissingKey.AHostThatWasPausedGetsItsDiskBack`.
