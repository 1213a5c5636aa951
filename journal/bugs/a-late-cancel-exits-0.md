# `disk migrate --cancel` exited 0 and the source was cut off

**Found by.** A run of tests/promises. A study of flaky tests, by a model, then made it happen at the first try.

**How it showed.** The command printed nothing and exited 0. The destination's first write was acknowledged afterwards, and the source got EPERM.

**Cause.** One commit decides between the destination and a cancellation. If the destination had won, `try_cancel` found nothing to undo, and called that success.

**Fix.** It is refused if the record that it would commit shows that the disk has moved.

**Cost.** A cancel after a migration that worked exits 1, where it exited 0.

**Rejected.** A warning with status 0: a script would still resume the source. Pausing the source's writes around the commit would only have hidden the false answer from the judge.

**Test.** `MigratingVm.ACancelSucceedsOnlyIfTheSourceKeepsTheDisk` moves the cancel across the first write. The judge of tests/promises takes a refused cancel
for the end of the migration too, once the write that was under way has its answer: `test_source_writes_on_after_a_cancel_that_came_too_late`.
