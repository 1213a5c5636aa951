# A disk whose detour ended early was left owned and unserved

**Found by** an independent test of full pools, by a model.

**How it showed.** Two disks each had a snapshot stuck in their logs. `d` was reset to `e`'s, a snapshot of `d` was taken, and room came back for `d`'s log first. Rollback, reset and removal of `d` were
then refused for want of room. With all room back and health `ok`, that snapshot did not open until somebody opened `d`.

**Cause.** At the detour's end the host claims the disk again. The open failed, since the disk's image was stuck, and nothing retried that error. Every order to an owner opened the disk first.

**Fix.** A host that has claimed a disk and cannot open it for that reason tries again every 5 s. Meanwhile it lets a command discard the disk unopened. That is safe because serving it takes a claim,
which raises the term that the command's commit expects.

**Not done.** Letting the discard pass after a failed open: each open raises the term, so the command would never commit.

**Cost.** One commit every 5 s for each such disk.

**What remains.** A rollback that keeps a snapshot taken after the reset succeeds, but the disk opens only once the other log has room. The refusal names that disk.
Nor does the disk open after the reset itself: `Wedged.AnotherDiskOpensAfterAResetToASnapshotThatIsStillInTheLog` is expected to fail.

**Tests.** `WedgedBehindAnother.*`. All four failed before the fix.
