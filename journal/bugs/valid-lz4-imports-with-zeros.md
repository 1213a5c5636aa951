# A valid lz4 file imported with wrong bytes

**Found by.** An independent test of imports and exports, by a model.

**How it showed.** A file that was written as a stream, with short linked blocks and no checksum, imported with exit 0 and up to
half of its sectors wrong.

**Cause.** libarchive's lz4 filter gave zeros for matches that reach back past the previous block. The format allows 64 KiB over
any number of blocks.

**Fix.** liblz4 decodes it, as zlib and libzstd already did theirs.

**Cost.** None: liblz4 was linked already.

**Test.** `tests/cluster/test_image_files.py`: `test_lz4_blocks_that_reach_back_past_the_last`.
