# A node that was removed and started again cleared a disk's loss

**Found by.** An independent test of the fixes to restores, by a model.

**How it showed.** Both logs of a write were lost, and the disk stayed down. One of those nodes was removed and started again. The
disk came up with older bytes, and health was `ok`.

**Cause.** A node that the metadata does not list was taken for a new one, whose log can lack nothing. But a removed node keeps its id,
and epochs still name it.

**Fix.** Only a log that is blank at this start gets that shortcut. A blank one that has replaced another is known by the id that epochs
record for each log.

**Cost.** An epoch that a host of 0.3.0 began has no such id. For those, a node that is removed and also given a blank log before
its next start still passes for a new one.

**Test.** `tests/unit/logstore/recovery_test.cc`: `ANodeThatWasRemovedStillAdmitsIt`.

**Tried.** Listing every disk before the shortcut would close that too, at the cost of a listing for each new drive. Its one more read
shifted the simulated world's random numbers, and `OwnersAreAskedEvenlyAndForLargeBatches` then counted 193 where it wants 200. That
test's counts lie near 208, so any such change can fail it.
