# A piped backup was committed before its base was checked

**Found by.** An independent test of operators' tools, by a model.

**How it showed.** A rotation job replaced the base as `export-diff … -` began. The export failed, but the import at the pipe's
other end had already committed wrong bytes under the right identity.

**Cause.** NBD opens snapshots by name, so the export compares their identities afterwards. It did so after writing the end
record. A file could still be withheld then, and a pipe could not.

**Fix.** The check comes after the last read and before the end record. `disk export` had no such check, and now has the same one
before it publishes.

**Cost.** An export fails if its snapshot is removed between its last read and the check.

**Test.** `tests/cluster/test_temporaries.py`: `test_a_piped_backup_has_no_end_if_a_snapshot_is_replaced` and
`test_an_export_is_not_published_if_its_snapshot_is_replaced`.
