# `check` and health passed a large write that was damaged in every copy

**Found by.** An independent test of the core, by a model.

**How it showed.** The guest's read gave EIO, while `check` exited 0 and health was `ok`, until the disk's next destage.

**Cause.** Damage is a fault only if a map names the segment. A large write is at first named only by a pointer in the log.

**Fix.** Before either judges a straight segment, it has that disk destaged. So does `check` for all disks, if a whole group is lost. If that fails,
`check` reports it, and health says that it does not know. Such an order now destages only a disk that has a pointer.

**Cost.** None without damage.

**Test.** `StraightWrites.ThatAreDamagedInEveryCopyAreNamedBeforeTheirDestage`.
