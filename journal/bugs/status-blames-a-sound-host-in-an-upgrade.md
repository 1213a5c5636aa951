# During an upgrade from 0.6.0, `status` blamed a sound host

**Found by.** An independent test of the latest fixes, by a model.

**How it showed.** With one machine still old, the first warning advised mending a host's link to the managers. With that machine dead, the next said that disks open by their plain names, which hosts then refuse.

**Cause.** Two earlier fixes. One warned of every disk without its key, even before any key can exist. The other closed plain names, and left the words as they were.

**Fix.** The first warning waits for the level at which encryption begins. The second asks the same question that hosts are told the answer to.

**Test.** `ClusterLevel.TheUpgradeIsNotCompleteUntilEveryOpenDiskHasItsKey` and `IsSaidToWaitForWhatHoldsItBack`.
