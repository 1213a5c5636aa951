# A log's second start freed the sound blocks of a damaged chunk

**Found by.** Reading, by a model, during [an earlier fix](an-unreadable-index-frees-the-log.md).

**How it showed.** One batch of a log's last chunk was damaged, its partner was gone, and the node started twice. New writes then landed on the chunk's other blocks.

**Cause.** A pin names a chunk's last needed record, and that one was lost. The first start kept the chunk because it was damaged, and closed it with a sound summary. The second saw no damage.

**Fix.** While a pin is missing, a start keeps every chunk until the pool has read the segments that lack one. It then keeps those in which a block is sound or cannot be read.
That also covers a log that was put back to the middle of a chunk.

**Cost.** After a start with an old, blank or damaged log, those segments are read once more, and the log frees none of its old chunks meanwhile.

**Rejected.** Keeping every chunk that such a segment points into: an old log would stay nearly full for as long as the partner is away.

**Test.** `TheSoundBlocksOfALogsDamagedLastChunkOutlastASecondStart`.
