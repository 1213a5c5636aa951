# A quiet log stops lending, and its link overflows

**Fixed** by [settling under pressure](../settling-under-pressure.md): a quiet log that is five eighths full does not wait for 3 s.

**Found by** running the drill `narrow-nodes-killed` on 40 seeds. On four a log refused to lend. On one of those, light disks' writes had a p99 of 1.4 s, against 0.5.

**Cause.** A log's disks destage in a wave, and their records share every chunk. So no chunk is free until the wave's last segment is settled, some 8 s later. A log that has
inherited a dead node's host can reach two thirds meanwhile. Its hosts then send their blocks again, over a link that is already full.

**Tried.**

| Once half the log is in use | Result |
|---|---|
| Settle up to twice the usual intake | No change. My guess was wrong: these logs were quiet, and settling all along |
| Settle without waiting for 3 s | None of the four seeds refused, and the bad one read 378 ms. But `overload-packed` fell from 95.1% to 93.6%, and its light disks' p99 rose from 2 to 169 ms. `Scattered.TheirChunksOutlastWrapsAndRestarts` failed too |
| The same, only while the log still lends | The same harm |

I took them out. Settling sooner would have to know that the pool has time to spare.

**Test.** `ScatteredInALargerLog.AQuietLogSettlesInTimeToGoOnLending`.

## Again, with every link full

**Found by** the drill `narrow-nodes-3`, once other changes had shifted its draws. Of seeds 1 to 3, one missed in 0.8.0 and another now. Those two runs had 37 and 10 refused loans,
and light disks' writes had a p99 of 1,148 and 733 ms. The other four had at most one, and 232 to 257 ms.

**Cause.** A log lends past two thirds only once settling has proved its speed, and a quiet log has no such trial. But a log may be quiet because its link is full, which is when a refusal hurts most.

**Fix.** A quiet log that needs its room lends up to seven eighths while most of its hosts queue for the links. Its pool settles at full speed then, against at most 4 MiB/s.
If that is too slow, guests wait for credits, which ends the quiet, and the trial applies as before. With the same draws until then, seed 1 went from 733 to 248 ms, with no refusal, and carried 97% of what the links can instead of 93%.

**Test.** `SettlingPolicyTest.AQuietLogLendsMoreOnlyWhileTheLinksAreFull`, and the drill, unchanged.

## And at the edge of quiet

**Found by** the same drill, which missed on 2 seeds of 6 after another shift. A model logged the policy's state at each refusal.

**Cause.** The links carry 4 MiB/s, which is just the bound of a quiet log. Each time that a log's intake crossed it, a new trial began, and until that ended the log refused to lend.

**Fix.** While the links are full, a log that fills at under twice that bound lends during its trial too, unless its pool is behind. On seeds 1 to 12 light disks' p99 is now 233 to 268 ms.

**Left.** Jain's index was 0.924 to 0.985 on those seeds. `make test` allows 0.931, which one of them missed.

**Test.** `SettlingPolicyTest.ALogAtTheEdgeOfQuietGoesOnLendingWhileTheLinksAreFull`.
