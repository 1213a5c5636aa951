# A member of etcd that rejoined beside a paused one took its former id

**Found by.** An independent test of the control plane, by a model.

**How it showed.** The learner ran and was never promoted, and kept every later one out.

**Cause.** etcd takes its own id from the first peer that answers. One that has just thawed still lists the member that was
removed, at the same address.

**Fix.** The id in the new log is compared with the one that etcd gave on admitting the learner. If they differ, the member starts
over.

**Cost.** Two seconds, when it happens.

**Test.** `tests/cluster/test_etcd.py`: `test_a_learner_that_is_told_its_former_id_starts_again`. The race is staged by a script
that poses as etcd and leaves a log with the former id.
