# Half of a raw image was imported if its GPT was for 4 KiB sectors

**Found by.** An independent test of imports and exports, by a model.

**How it showed.** Exit 0, and a disk of half the size.

**Cause.** The header was looked for only at byte 512.

**Fix.** It is looked for at byte 4,096 too, and then counts in sectors of that size.

**Cost.** None.

**Test.** `tests/cluster/test_image_files.py`: `test_a_raw_image_that_was_cut_short[gpt-of-4k-sectors]`.
