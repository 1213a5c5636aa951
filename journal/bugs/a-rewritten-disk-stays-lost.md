# A disk that had been written again still counted as lost

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A restore lost the map of a snapshot. The operator removed that and wrote every block of the disk again. It read right, but `check` and
health went on saying that it had lost data.

**Cause.** The snapshot's layer stayed under the disk, since a merge must read its map.

**Fix.** If a merge fails, and the child has an entry for every block within the bounds that the parent's record gives, the parent is dropped unread. Younger
layers are merged meanwhile, so that together they can hide it. Merely naming no victim would not do: after the next snapshot, reads need every layer's map.

**Cost.** One more walk of the child's map for each merge that fails.

**Test.** `MissingSegments.ADiskThatIsWrittenAgainOverALostMapIsWhole`.
