# The first rush of an overload filled a log to its end

**Found by** the drill `overload-packed`, which missed a target on 15 of 24 seeds. On 13 of them light disks' p99 was 1 to 4 s, against 20 ms. A model traced the governor.

**Cause.** With most of the log pinned, the rest filled by 0.4 in a second. The governor began at about 0.75, and allowed what was being released. But those releases were of records in pinned chunks, and freed nothing.
The brake began at 0.92, and took 0.4 s to stop the hogs. The log was then full for 6 s, and refused light disks too. The earlier suspect, a pool that is called slow, was in none of three such runs.

**Fix.** Past the onset, the brake goes by the fill that the log will have in a second if it goes on rising.

| Looking ahead | Seeds | Missed any target | Missed light disks' p99 |
|---|---|---|---|
| Not at all | 24 | 15 | 13 |
| **1 s** | 24 | 4 | 1, with 77 ms |
| 1.5 s | 20 | 5 | 1 |
| 3 s | 8 | 6 | 4 |

The value was chosen on the first twelve of those seeds, and two of the other twelve missed.

**Left.** Two seeds miss the throughput, with 0.935 and 0.949 against 0.95, and one Jain's index, with 0.979. In two low runs that I traced, the cleaner moved the image during the drill, and in a high one it did not. But it also did in two earlier runs that were not low.

Those runs were before [a fix to settling](settling-went-on-after-it-was-given-up.md). With it, seeds 9 to 24 give 0.998 to 1.043 and a p99 of at most 1.4 ms. Three of the sixteen miss Jain's index, with 0.942 to 0.968. I did not find why.

`narrow-uplinks` gave 0.955 on each of eight seeds, so it is near its bound but does not depend on the draws.

**Test.** The drill, unchanged, whose own seed missed by 2,754 ms.
