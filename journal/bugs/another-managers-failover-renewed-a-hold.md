# Another manager's failover renewed a hold

**Found by.** `AttachAfterALoss.HoldsNoDiskUpForATrickleOfOthers`, whose second seed took 3.12 s of its 3. [It had little margin](../narrow-passes.md), and other changes moved its timing.

**Cause.** A failover waits while a command's disks keep leaving the lost host. One manager's look fell in the midst of another's burst. The first part bought 0.1 s, and the next look took the rest for a lasting flow, and waited 0.25 s more.

| Option | |
|---|---|
| Bound a look's credit by the time since the last | 2.96 s by reckoning, and a real flow could never build up a margin |
| **Renew a hold that has run out only for a whole look's worth of departures** | Kept |

**Test.** That one, unchanged. Of 30 seeds, two failed before and none after. The suite's other tests pass on all 30.
