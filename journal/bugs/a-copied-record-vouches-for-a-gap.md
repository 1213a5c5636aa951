# A restored disk that rightly stayed down came up by itself, with older bytes

**Found by.** An independent test of the fixes to restores, by a model. A takeover's copy was found by reading the code.

**How it showed.** The disk lacked a write from before the backup. Once other disks had filled the logs, its loss was gone.

**Cause.** A log vouches for a restored disk if it has the next record, and every chunk since that record's. The compactor moves just
such records to the head, past the gap. A takeover after the backup does the same, into an epoch that the backup lacks.

**Fix.** A listing says that it was copied forward, and neither kind of copy vouches.

**Cost.** A flag in the log's listings. More of the disks that were attached at a backup need `accept-loss`.

**Test.** `tests/unit/logstore/continuity_test.cc`.
