# An export to qcow2 published an image of zeros

**Found by.** An independent test of imports and exports, by a model.

**How it showed.** On a btrfs with room for the data and not for the last 128 KiB of tables, `disk export` exited 0. `qemu-img
check` passed the file, and every sector read as zeros.

**Cause.** qemu-img keeps a qcow2's tables in memory and writes the last as it closes the file. If that fails it prints a line and
exits 0. We read its standard error only after another status. A write that is refused at once leaves nothing for our `fsync` to
report.

**Fix.** An export fails if qemu-img has complained, whatever its status.

**Cost.** None.

**Test.** `tests/cluster/test_image_files.py`: `test_an_export_whose_last_tables_cannot_be_written`, which runs the real qemu-img
over `blkdebug`.

**Tried, or set aside.** `qemu-img compare` before publishing would read the snapshot twice, and would pass a file whose table of
reference counts was lost: that reads right, and is corrupted by its first write. Not built.
