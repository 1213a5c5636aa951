# A small log's next chunk looked like a rush

Promise 10.

**Found by** making every seed of the simulator drill a node or a rack, on small logs.

**How it showed.** On 10 seeds of 200 a write waited over 100 ms, and up to 239. The eight that were replayed had logs of 4 MiB, and waited for credits. None had a record refused.

**Cause.** The governor saw the fill in whole chunks, and without the one being written. With three chunks left, it leapt from a third to two thirds, and [the look ahead](a-rush-overshot-the-end-of-a-log.md) cut the share to nothing, though half the room was free.

**Fix.** It sees the fill in bytes, with that chunk. None of the 200 seeds fails.

**Not wholly fixed.** The test below failed on two seeds when the timing of a node's start changed. A log that was half pinned, and had lately released nothing, spread its last 0.35 MiB over 30 s.
Spreading it over 2 s was built, mended one of the two, and was not kept.

**What remains.** No log can outlast a stall that is longer than it holds. The misses [on real processes](../failures-on-one-machine.md) were not looked at again.

**Tests.** `LightDisks.DoNotWaitForASmallLogThatOutlastsAStall`, which failed before. The simulator now drills nodes and racks on small logs too.
