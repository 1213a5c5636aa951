# The cleaner counted blocks, and not bytes

**Found by.** Two independent tests, of the packed data path and of a record of clients' requests, by a model.

**How it showed.** A guest filled the pool with blocks that compress well, and one in 40 that does not. It trimmed the latter, over half
of the stored bytes, and nothing came back. And a guest that rewrote a small random file beside 2 GiB of such blocks left garbage of
four times the live data.

**Cause.** Maps hold no sizes, so the cleaner took every block of a segment, or of a layer, to be of the average size. Stored blocks
differ by a factor of 50. The same habit was in five places:

| Where | Now |
|---|---|
| How much of a segment is live | A node weighs the live slots, from the segment's table (`pool::kWeigh`). It is asked again only when more have died |
| When a busy layer's map is read again | When its dead blocks, if none of them compressed, would be an eighth of its live bytes |
| The bound of half the live data, with several managers | Each also holds its own layers to it, since it can only guess at the others' |
| A large map's count of its blocks, which may be too high | The excess no longer counts as live, and the record says how many changes went uncounted |
| Which merged layers are emptied first | Those with the fewest live bytes |

**What was not done.** Sizes in the map would spare the question. But they need a new format of pages, and memory on every host, and
would say nothing of data that is stored already.

**Cost.** A read of 16 bytes for each block of a segment that has lost blocks, and of every such segment after a manager's start. The map
of a disk whose data compresses n-fold is read up to n times as often. While a node cannot tell, as one of 0.8.0 cannot, the average is
used, and the question is put again.

**Tests.** `UnevenBlocks.*` in `tests/unit/cleaner`. The simulator's and the promise tests' guests now mix such blocks within a write.
