# A disk's writes waited for good for a page of its map that was lost

**Found by.** A model's reading of the project's own notes.

**How it showed.** Reads under the page gave EIO, and every further write hung.

**Cause.** Such a disk [takes no writes](a-disk-that-has-lost-its-map-holds-up-others.md), since they could never leave the logs. Nothing ended the wait.

**Fix.** After 30 s they get EIO, with the cause and the remedy. They go on waiting while a node that may have the page is down or awaited, as reads do.

**Cost.** If the page comes back after all, with a node that had been removed, the guest has had errors on writes as well as on reads.

**Rejected.** Letting the writes go on over a new page. Its blocks would read as zeros or as the image's, unless maps could mark a range as lost, which is a new format. And the old page could then never come back.

**Tests.** `MissingSegments.ADiskThatHasLostItsMapAnswersEveryWrite`, and for the other side `BlankDrives.AWriteWaitsForAMapThatOnlyALateNodeHas`.
