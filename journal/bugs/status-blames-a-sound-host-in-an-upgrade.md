# During an upgrade from 0.6.0, `status` blames a host that is well

**Found by.** An independent test of the fixes for the end of an upgrade, by a model.

**How it showed.** While another machine was still old, the first warning advised seeing that a disk's host reaches a manager, which it did. With the old machine dead, the next said that disks open by their plain names, which they no longer do.

**Cause.** `judge_disks` does not look at the cluster's level, and `consequence_of` does not ask whether an old program runs.

**Open.** Neither cure has been tried, and there is no test.
