# A small log's next chunk looked like a rush

Promise 10.

**Found by** making every seed of the simulator drill a node or a rack, on small logs.

**How it showed.** On 10 seeds of 200 a write waited over 100 ms, and up to 239. The eight that were replayed had logs of 4 MiB, and waited for credits. None had a record refused.

**Cause.** The governor saw the fill in whole chunks, and without the one being written. With three chunks left, it leapt from a third to two thirds, and [the look ahead](a-rush-overshot-the-end-of-a-log.md) cut the share to nothing, though half the room was free.

**Fix.** It sees the fill in bytes, with that chunk. None of the 200 seeds fails.

**Two more causes.** The test below still failed on 9 seeds of 100. A model traced five runs. In each, three of the log's seven chunks had just been pinned when the managers stalled.

- The governor slowed the log's only writer from half full, to keep room that no other disk wanted. On a log of under 16 MiB such a writer may now go on towards 92%. That left 1 seed of 100.
- The log was then really full, since its pinned chunks waited 3 s to be settled. A log of under 8 MiB was never urgent. A quiet one now is, once it has had no headroom for 0.5 s. None of 200 seeds fails.

**What failed.** Spreading the last of the room over 2 s, and not 30, mended one seed of two. Settling as soon as the headroom is gone broke `Scattered.TheirChunksOutlastWrapsAndRestarts`.
I also suspected the limit on a host that hears no manager. Taking it out changed nothing.

**What remains.** No log can outlast a stall that is longer than it holds. The misses [on real processes](../failures-on-one-machine.md) were not looked at again.

**Tests.** `LightDisks.DoNotWaitForASmallLogThatOutlastsAStall`, on twenty seeds, three of which failed before. The simulator now drills nodes and racks on small logs too.
