# A pool that could not read its index let its log free the pool's data

**Found by.** An independent test of drive faults on packed data, by a model.

**How it showed.** One node was lost, and its partner could not read its index at one start. After the errors had passed, new writes landed
on the blocks of its scattered segments.

**Cause.** The pool gave the log the pins of the segments that it knew, and the log freed every other chunk. An unreadable table did the
same.

**Fix.** One pin, `kEveryChunk`, stands for those that could not be read, and holds every chunk that the start found. A chunk that the start
found damaged is held too while any pin is missing: one bad batch cost 27 blocks of 64, and now costs one.

**Cost.** Such a log may be full until its drive starts again.

**Tests.** `Scattered.ALogFreesNothingWhileItsPoolCannotReadItsIndexOrATable` and `ADamagedChunkIsKeptForTheSoundBlocksInIt`.

**Tried or rejected.** Holding only the chunks that are reported as damaged. Rot in the last batch passes for a tear, so the test still
failed. Holding every chunk while any pin is missing would fill an old log for good.

A second start [still freed such a chunk](a-second-start-frees-sound-blocks.md).
