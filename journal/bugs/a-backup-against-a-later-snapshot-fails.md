# A backup against a later snapshot always failed

**Found by.** An independent test of the data tools, by a model.

**How it showed.** `disk export-diff d@mon --from tue` said that the server has no such export. 0.8.0 does it.

**Cause.** The fix of [a replaced base](a-bitmaps-base-is-replaced-under-its-reader.md) refuses a later snapshot's plain name. The tool asks for the printed name and, for old hosts, the plain one.
The host came to the plain one first, and refused the whole handshake. No test used the tool that way round.

**Fix.** That refusal stands only if no other query selects a bitmap.

**Test.** `test_a_backup_against_a_later_snapshot_takes_a_copy_back`.
