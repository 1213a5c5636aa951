# A second host cut another's cache file, and a prepared file stayed readable by all

**Found by.** An independent test, by a model.

**How it showed.** A host that was given a running host's file and a smaller `cache_size` truncated it. A file that the operator had made with mode 0644 kept that mode, and took images' blocks.

**Cause.** The size was set before the file was opened and locked. Only a file that the host created got a mode.

**Fix.** The host takes the file's lock first, and leaves a locked one alone. A cache file, or a blank one, gets mode 0600 at each start. A device keeps its own.

**Cost.** A host that starts while its predecessor's lock lingers applies a larger size only at its next start.

**Test.** `test_a_cache_file_is_made_private_and_is_left_alone_by_a_second_host`.
