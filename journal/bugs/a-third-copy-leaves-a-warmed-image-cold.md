# A third copy left a warmed image cold for good

**Found by** an independent test of packing, by a model.

**How it showed.** An image of 128 MiB was warmed into a cache file of 160, and the cleaner then moved it to give it a third copy. Warming it again found no room, and a clone took 102 MiB from the nodes.

**Cause.** The file kept every chunk with the image's id, and an image that is fetched whole displaced nothing.

**Fix.** When the file is full, an image drops what it stored before its chain last changed.

**Cost.** With a full file, a change that moved few blocks can have all of them fetched again.

**Test.** `Images.AFullFileDropsWhatTheCleanerHasMoved`.

**A wrong guess.** `Images.SetsOfTwiceTheFileHitInProportion` had begun to fail, and I took it for this bug. But there the images moved 5 s before the host's restart, and a host has 15 s to hear of that.
That test now waits for the third copies first, and keeps its limit.
