# A disk that had lost its map held up the disks of other hosts

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Its guest wrote until the logs were 70% full. A sound disk then wrote 4.6 MiB in 40 s.

**Cause.** The disk went on logging though it could never destage. A log that full admits only what it releases, which was nearly nothing.

**Fix.** A disk's writes wait while its destage lacks a page of its map. That alone comes too late, since the first
try is when a log asks. So the host also looks up the 1st, 2nd, 4th... write of each tail in the map, and destages at once if a page is lost.

**What failed.** Holding writes for a missing block too: writing that block whole is the way out. And waiting for a second failure: one guest
filled a log of 4 MiB meanwhile.

**Rejected,** on paper. A new layer over the damaged one would let its writes go on. But large writes in the tail are named after the old layer, and a
snapshot that is still in the log must be destaged into it.

**Cost.** Up to 14 reads of a map's pages for each batch, if they are not in memory. Such a disk's writes wait sooner than they did.

**Test.** `MissingSegments.ADiskThatHasLostItsMapLeavesTheLogsToOthers`.
