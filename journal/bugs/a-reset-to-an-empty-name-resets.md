# `disk reset --to ""` reset the disk to its own image

**Found by.** An independent test of operators' commands, by a model.

**How it showed.** A script's unset variable made the command discard a clone's writes, keep the old image, and exit 0.

**Cause.** An empty name is how the request says that none was given.

**Fix.** The option refuses an empty value.

**Cost.** None.

**Test.** `tests/cluster/test_node_commands.py`: `test_a_reset_to_an_empty_name_is_refused`.
