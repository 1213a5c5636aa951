# An export to a misspelt device went to memory

**Found by.** A reading of the code, by a model.

**How it showed.** `disk export d /dev/sbd --force` exited 0, having made a file in /dev, which is in memory.

**Cause.** A name that does not exist was a new file, wherever it was.

**Fix.** No new file is made under /dev, except in /dev/shm.

**Cost.** None.

**Test.** `tests/cluster/test_image_files.py`: `test_an_export_to_a_device_that_is_not_there`.
