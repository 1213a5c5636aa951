# A forced recovery fell short of those that it had missed

**Found by.** An independent test of the recovery, by a model, on real processes.

**How it showed.** Node c was down during earlier recoveries, and a later one was forced from its copy. Two things followed, at even odds after one missed recovery:

- A host whose credential had been revoked got in again, though the command said that every credential had ended. That began when serials went by leaps.
- When the lost nodes returned, after `resume-deletion`, they stopped the cluster. The plain recovery that `status` asked for took their old copy and exited 0. Release 0.9.0 does the same.

**Cause.** A leap was 2 to 9 past the last that anybody remembered. The silent nodes' was often higher, and a higher leap passes for the later one.

**Fix.** A recovery that goes without nodes which may have later copies adds 27, the most that three others can have taken.

| Option | |
|---|---|
| Add the time to a forced revocation | It mends only the credentials, and brings back the clocks that serials had just lost |
| Add hundreds | Terms have room for 4095 leaps |

**What it costs.** A forced recovery uses about 32 leaps, where it used 5. So the 27 are left out from leap 2047 on, which some sixty forced recoveries reach.
If the lost nodes are then recovered without c, its return nearly always calls for one more recovery. Before, it did at even odds.

**What stays.** Four missed recoveries can still be too many, and so can one that was forced itself. That was [mended later](a-higher-leap-passed-for-the-later-history.md).

**Test.** `AForcedRecoveryGoesPastThoseThatItsCopyHasMissed`.
