# A busy host never erased a removed image from its cache file

**Found by.** An independent test of the pool and its caches, by a model.

**How it showed.** With one guest reading 1,000 times a second, all of a removed image was still in the file after 140 s.

**Cause.** Erasing waited for a quiet second.

**Fix.** It goes on while guests are busy, and then rests as long as each chunk took.

**Cost.** Until a removed image is erased, that takes up to half of the file's time, and fetching ahead waits.

**Test.** `tests/unit/host/images_test.cc`: `ADeletedImageLeavesTheFileOfAHostThatIsNeverQuiet`.
