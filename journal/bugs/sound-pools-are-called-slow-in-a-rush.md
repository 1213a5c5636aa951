# Sound pools were called slow in a rush

**Found by** the drill `overload-packed-hogs`, on one seed of twelve.

**How it showed.** The cluster carried 66% of what its pools can, and light disks waited 9 s until the run ended.

**Cause.** As the rush reached the pools, two nodes of four reported their longer times 0.1 s before the others, and were called slow for that long. Hosts gave up their segments there,
and sent them to the other two, which fell seconds behind. Those were then called slow too, although they wrote at full speed, because that was under 40% of a burst of half a minute before. All hosts moved to two logs.

**Fix.** A pool must look slow for 1.2 s before it is first named. And a pool that falls behind forgets its best speed, since it now shows what it can keep up.

**Wrong guess.** That the second would do by itself. The pools were named 11 s later, and the seed gave 61%. Why they were then was not traced.

**Cost.** A slow pool is named 1.2 s later.

**Tests.** `Diagnosing.ThePoolThatIsFirstToReportARushIsNotSlow` and `Diagnosing.ABurstIsNoMeasureOnceEveryPoolHasFallenBehind`.
