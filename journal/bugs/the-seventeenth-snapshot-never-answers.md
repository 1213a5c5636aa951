# The 17th snapshot of a disk that could not destage never answered

**Found by** an independent test of cleaning and room, by a model.

**How it showed.** In a wedged pool 16 snapshots succeeded at once. The next printed nothing for over 130 s.

**Cause.** A disk keeps at most 16 cuts in its log, which bounds its record and a takeover. The next waited for a destage with no end.

**Fix.** Once the destage has met a lasting obstacle, the snapshot is refused with that reason, as a detach is. A snapshot of several disks passes the reason on.

**Test.** `StuckCuts.OneSnapshotTooManyIsRefusedWithTheReason`.
