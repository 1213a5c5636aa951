# A removed disk came back when a command went on through another manager

**Found by.** An independent test of operators' commands, by a model.

**How it showed.** During a `clone --count` one finished clone was removed and another renamed. The manager was killed, and the
next made both again.

**Cause.** A new attempt learnt what had been done from which names exist now. `disk create` and `snapshot create` had the same
fault in a shorter window.

**Fix.** The commit that makes disks or a snapshot also puts a receipt under the command's id, and a new attempt reads those.
Managers erase receipts after one to two hours.

**Cost.** One more put in such a commit.

**Test.** `tests/unit/manager/clones_test.cc`: `ARemovedCloneDoesNotComeBackWithTheNextManager`, and likewise for a disk and a
snapshot.

**Tried, or set aside.** One record of progress for the whole command would make its 16 parallel commits conflict. etcd's history
cannot say whether a name that is absent now ever existed.
