# A disk that had lost its map filled the pool

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a restore of the metadata a guest wrote 2 MiB. The pool grew by 5 MiB a second, until sound disks got ENOSPC.

**Cause.** Each try to destage stored the batch, and then failed on the map. A writer deleted its segments only if room had run out, and no sweep
may touch them before a later commit. A cleaning order that failed left its segments likewise.

**Fix.** A writer that ends before its commit is prepared deletes what it stored, whatever the reason.

**Cost.** None.

**Test.** `MissingSegments.ADiskThatHasLostItsMapTakesNoRoomByItsRetries`.
