# A rolled-back clone's snapshot passed for an image

**Found by.** A reading of the journal, by a model. [The earlier fix](a-flattened-desktop-passed-for-an-image.md) had left it.

**How it would show.** Release 0.8.4 rolled a disk back to before it was a clone, and left no mark on it. A snapshot from its time as a clone, with three clones, then went to hosts' cache files, against promise 4c.

**Cause.** The manager asked what the disk is now. Each snapshot has recorded its disk's origin since 0.4.0, and that is the fact that matters.

**Fix.** A snapshot that has an origin is kept in memory only, until it is warmed. Writing only warmed images to files would do too, and would make every other site's first storm read from the nodes.

**What stays.** An image that an earlier release has already made of such a snapshot cannot be told from a warmed one. Removing the snapshot clears the files.

**Test.** `Images.NorDoesThatOfADiskWhoseRecordNoLongerSaysThatItWasAClone`.
