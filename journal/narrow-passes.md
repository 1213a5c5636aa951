# Why some tests passed only narrowly

**Problem.** Several simulated tests failed or passed with each shift of the schedule. Each was run on many seeds, with a trace of every packet on a limited link. All times are virtual.

| Test | Cause | Change | Seeds that missed: before, after |
|---|---|---|---|
| `LightDisksOnFullLinks` | A lookout sent its full frames to a log and its pool together, which held a link for 20 ms. Suspected links were measured with 256 KiB, for 250 ms | The two take turns, with 9 KiB. No link is measured while most are full. Not measured apart | 12, 2 of 60 |
| `FullLogs.AreFreedOfThemThoughNoReserveIsLeft` | Two wedged disks had one copy each. At each new epoch, each took back the room that it had just freed | It sends nothing for half a second | 6, 0 of 40 |
| `AttachAfterALoss.HoldsNoDiskUpForATrickleOfOthers` | A failover's own moves counted as departures, and prolonged the hold of another host or manager | Hosts that are lost together end their holds together. Departures count only as far as the look before saw some too | 4, 0 of 30. The worst is 2.96 s, against 3 |
| `rack-0.2` | See below | | 4, 0 of 4 |

## `rack-0.2`

| Each row adds to the one before | Longest wait in ms, seeds 1 to 4 |
|---|---|
| Before | 54, 59, 80, 102 |
| The lookout's changes | 51, 36, 57, 52 |
| A trickle's pings go one at a time. Nine segments had each lengthened one slice before any had sent a byte | 39, 22, 51, 35 |
| In place of that, one segment goes to a node at a time. A trickle that ended had let nine connections loose | 54 and 53 on seeds 1 and 3, each for a few requests |
| A read does not wait for a node that is down. It was asked first whenever the other copy's node was avoided | 37, 36, 36, 30 |

The last two rows are also on top of the changes for jitter. With the change to holds too, six seeds give 26 to 36 ms, and `rack-0.4` gives 98, 106, 95 and 91 against 100.

## Open

[A later run](drills-on-twelve-seeds.md#release-090) says more of the first three.

- **`rack-0.4`** has no margin. Its test used to expect a miss, and now requires the target, which seed 1 meets and seed 2 does not. Its worst moments have many hosts reading in bursts from the same nodes, beside destages that do not trickle.
- **`tenants-reading`** uses 98% of the links on 11 seeds of 12. On the other, one node of three served no read at all. It seems that every draw of a group for the image had left that node out.
- **`overload-packed`** gives 92.4 to 94.0% on seven seeds, against 93.1%, and misses on four. The cause was not found.
- **`LightDisksOnFullLinks`:** on one seed a write of 58 KB to the pool was in the way. On the other, the hog's first destage came before the fair queue had begun.

## A slow drive's name, not traced

`Health.IsNotOkTheMomentThatADriveHangsOrFails` failed on two seeds of three in three builds made soon after e4504025: 15 s after a hang, the node was still called slow. It then passed on 40 seeds.
My guess was that one hung write counts in each of its eight seconds. e8da6a5f counted it once. I could not stage the failure again, with or without that, so it is reverted.
