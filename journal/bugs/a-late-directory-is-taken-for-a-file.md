# A drive's directory under a late mount was taken for a file

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The path had no trailing slash, and the node started before the mount. The drive stayed down afterwards, and `status` said to replace it.

**Cause.** What a path names was decided when the list was read, and every later try used that answer.

**Fix.** A try that finds a directory has the list examined again.

**Test.** `test_a_drive_starts_once_its_directory_has_appeared`.

**Limit.** A host still examines its `cache` only when it starts.
