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
