# A log that took every host for a spare stayed full

**Found by.** `OverloadTest.SharesFollowWeights`, after a new timer in the log changed the order of simulated events. It then failed on 4 of 12 seeds, with 28,383 refusals on the first.

**Cause.** The light rate is divided among the hosts that append, but among half of all at least. A log knows those by `StillHere`, which that test's hosts never send. So light disks
together might take 1.4 times what the log released. Once it was full, refusals slowed every disk enough to look light, and it stayed full. A trace of the grant showed that at once.

**Fix.** If no host is known to append, all count. 12 of 12 seeds pass.
