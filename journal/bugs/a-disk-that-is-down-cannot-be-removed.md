# Two disks that were down could each block the other for good

**Found by.** An independent test of [an earlier fix](accepting-a-loss-changes-snapshots.md), by a model.

**How it showed.** Each had been reset to the other's snapshot, and the logs of both snapshots were lost. `accept-loss` asked for the other's removal, and
`disk rm` for `accept-loss`.

**Cause.** A removal first has the owner stop serving, and refused a disk that is down.

**Fix.** Nobody serves such a disk, so it is removed at once. A takeover that is under way then fails at its commit.

**Cost.** `disk rm` no longer stops at a disk whose logs might have come back.

**Test.** `LostSnapshots.TwoDisksThatWereResetToEachOthersHaveAWayOn`.
