# A vanished destination came back after a tool had written

**Found by.** An independent test of the core by a record of its clients, by a model.

**How it showed.** A remote VM had migrated and not yet written. Its network failed for 77 s, its source was quit, and a tool wrote the disk. The VM reconnected, and wrote over what it had never read.

**Cause.** A write spared every idle attachment with a migration, as one that has yet to come. A vanished one has come.

**Fix.** A tool's first write also ends a destination that has vanished. A source that is a VM, or has written, does not pass that way, and still spares it.

**Cost.** A source with a tool's name that first writes while its destination is out of reach ends the migration.

**Tests.** `test_a_vanished_destination_is_refused_once_a_tool_has_written`.
