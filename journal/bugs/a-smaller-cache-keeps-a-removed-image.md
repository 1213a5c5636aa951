# A cache on a device kept a removed image once `cache_size` was lowered

**Found by** an independent test of clients and caches, by a model.

**How it showed.** 6,400 of the image's 8,192 blocks were still on the device 90 s after its removal.

**Cause.** A file is cut to the new size, and a device cannot be. Only the headers below the size were read.

**Fix.** A start reads on beyond the size, and erases each chunk whose header is sound.

**Test.** `CacheFileTest.ErasesWhatLiesBeyondASizeThatWasLowered`.

**Limit.** The search ends after 16 GiB with no chunk, so that a small cache on a large device starts quickly.
