# A cache file that was cut under its host stays short

**Symptom.** `test_harm_to_the_file_in_the_middle_of_a_boot_changes_no_answer` failed in 3 runs of 30 on a busy machine, and on 0.6.0 too. After a truncation and a restart, `image warm`
stopped at 10 or 15 MiB of 16, in a cache of 64. No answer was wrong.

**Cause.** Two places decided whether a file is ours. The one that restores its size asked for the label. The one that opens it also took a chunk's header. If the host wrote a
chunk between the truncation and its end, the file was neither empty nor labelled, so it was used at whatever length that write had left, until the next restart.

**Fix.** Both ask `cache::is_cache`.

**Test.** `tests/cluster/test_image_cache.py`: `test_a_file_that_was_cut_under_its_host_gets_its_size_back`. Found by a model.
