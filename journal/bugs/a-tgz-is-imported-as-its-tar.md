# `--format raw` imported the tar in a `.tgz` as the disk

**Found by.** Two independent tests, by models.

**How it showed.** `disk import vm image.tgz --format raw` exited 0, with the tar's header in sector 0. `image.tar.gz` was right.

**Cause.** `--format raw` unpacks only what a name calls packed, and taking off `.tgz` left a name that did not say `.tar`.

**Fix.** `.tgz`, `.txz`, `.tzst`, `.tbz` and `.tbz2` unpack to `.tar`.

**Cost.** None.

**Test.** `tests/cluster/test_image_files.py`: `test_an_ending_that_says_both_tar_and_compressed`.
