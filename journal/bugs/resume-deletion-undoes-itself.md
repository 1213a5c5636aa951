# `resume-deletion` was undone while one process from before the restore ran

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** A second after each, the manager saw etcd go back again, and raised every term.

**Cause.** The process kept its view, whose revision was higher, and kept reporting that.

**Fix.** Views and heartbeats carry the leap. A view of a later leap is taken whatever its revision, and a revision of an earlier
one is ignored. An owner rereads its disk when an order names a later term.

**Cost.** None.

**Test.** `tests/unit/manager/liveness_test.cc`: `IsNotFoundAgainBecauseOfAProcessThatOutlivedIt`.
