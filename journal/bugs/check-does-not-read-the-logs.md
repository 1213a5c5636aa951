# `check` did not read the writes that were still in a log

**Found by.** An independent test that checked recorded histories, by a model.

**How it showed.** A bit flipped in one logged copy of a write. `check` exited 0. The other copy's node was then lost with the host,
and the disk stayed down for a lost write.

**Cause.** `check` and the scrub read pools, indexes and superblocks. Nothing read a log's records or tables until a takeover or a start needed them.

**Fix.** Both now run `node/log/auditor.cc`. A log is not mended in place, but what is bad is made needless:
- It reads every record that counts. The owners of those that are wrong or unreadable are asked to destage, and it waits for their release.
- It reads the head's batch tables. If one is bad it closes the head, whose summary comes from memory.
- A closed chunk that has records or pins needs its summary, or all its batch tables. Without either, it waits for the chunk to be free.

If that takes over 15 s, `check` exits 1 and names the node. The log is read before the pool, so what is destaged by reference meanwhile is read there.

**Cost.** `check` and the weekly scrub read the live part of each log, 2 MiB at a time and outside the pool's pacing.

**Tests.** `tests/unit/host/check_test.cc`: `AfterItABadRecordInALogIsNeededNoMore`, `NorIsABadTable`, `ItFailsWhileABadRecordCannotBeDestaged`.
`NorIsAClosedChunkWithABadTableAndABadSummary` covers a closed chunk.

**Rejected.** Having `check` destage every disk: a storm of its own, and a full pool would fail a sound cluster. Marking the records under a bad
table as lost, which would get them destaged: it throws away a copy that can still be read, at the time when it may be the last.
