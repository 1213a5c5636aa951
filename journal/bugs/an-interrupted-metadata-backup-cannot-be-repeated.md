# An interrupted `metadata backup` could not be repeated

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After Ctrl-C, `FILE.part` stayed, and the same command was refused for its sake.

**Cause.** etcdctl writes to that name whatever is there, so the command refused one that existed, its own included.

**Fix.** The backup is made as an export is, in a locked hidden folder that the next one sweeps. The check of `.part` is gone. Handling signals would not have covered SIGKILL.

**Left.** A killed `--from-stopped` backup or restore leaves its `saving-…` or `restoring-…` folder. Neither stops a later run, and the second can hold a member's former data, so nothing deletes them unasked.

**Tests.** `test_metadata_backup.py`.
