# Rot in the header or table of a log's last batch lost a write in silence

**Found by.** A model's reading of the project's own notes.

**How it showed.** With the partner lost too, the disk opened without the write, and with no
[warning](rot-in-the-last-write-passes-for-a-torn-one.md).

**Cause.** The warning came from the torn batch's table. A bad table named nothing, and a bad header looked like no batch.

**Fix.** A header with two of its secret, position and generation is recognised. If it or its table is bad, the start doubts every epoch
that the log knows or the table seems to name.

**Cost.** If a power cut tears a table and also kills a node, every open disk of those two logs gets the warning.

**Tests.** `DamageTest.RotInTheLastBatchsHeaderOrTableLeavesItsEpochInDoubt`.

**What remains.** Rot in both logs, or of a header's whole sector, leaves the same bytes as a write that the power cut short, which must
recover unaided. Only a second write before each answer could part them.
