# Removing a snapshot whose map was lost stopped its disk's writes for good

**Found by.** An independent test of the fixes for lost maps, by a model.

**How it showed.** The snapshot was removed before the disk had been written again. From then on no write was answered.

**Cause.** A merge reads only those pages of the parent that the child changes. With an empty child it read none, and the lost map became the
disk's own. A disk can write over a parent's lost page, but [not over its own](a-disk-that-has-lost-its-map-holds-up-others.md).

**Fix.** A merge first reads the parent's pages. If one is lost, the parent stays until [the child hides it](a-rewritten-disk-stays-lost.md).

**Cost.** Up to 4,096 more reads of pages for each merge. A larger map is sampled evenly, since its merge must end within a minute, so a few lost pages can
escape there. A disk that an earlier release merged so must still be reset or rolled back.

**Test.** `MissingSegments.ADiskTakesWritesThoughASnapshotWithALostMapWasRemovedFirst`.
