# After a rollback past `reset --to`, a plain reset wiped a disk that was no clone

**Found by.** An independent test of set-up, by a model.

**How it showed.** An ordinary disk was reset to an image with `--force`, and then rolled back. `disk reset` wiped it without
`--force`. A clone that was treated likewise got the image that it had been rolled back from.

**Cause.** A reset set the disk's origin, and a rollback left it alone.

**Fix.** A snapshot records its disk's origin, and going back to the snapshot restores that. For a snapshot of an earlier release,
the present origin stays only if it is the nearest image below the snapshot. Otherwise the disk counts as no clone, so a reset
needs `--to` and `--force`.

**Cost.** A new field in a snapshot's record, which earlier releases ignore. Rolling a clone back to an older snapshot reads its
chain and scans the snapshots.

**Test.** `Origins` in `tests/unit/manager/clones_test.cc`.

**Tried, or set aside.** Asking only whether the origin is among the old snapshot's ancestors. `golden@v1` is an ancestor of every
clone of `golden@v2`, so a reset to v1 and a rollback would still have given the wrong image. Taking the nearest named ancestor
for the origin would be wrong once the true one has been removed.
