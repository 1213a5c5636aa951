# Records filled a full pool, and then nothing could be removed

**Found by.** An independent test of limits, by a model.

**How it showed.** Guests had filled pools of 96 MiB. `clone` and `snapshot create-each` went on, until `disk rm` freed nothing and `disk attach` hung. Only two new nodes ended that.

**Cause.** The nodes' copy of the metadata took the pool's last block, and no command asked about room. A removal is a change, and must be copied too.

**Fix.** A node keeps the room for its next checkpoint and half as much again, outside the cleaner's reserve, and says in every answer if it cannot. Managers then refuse each commit that adds a lasting disk or snapshot, and
undo a `clone` that was part done. If the pool is not full they first try another holder. Where room is short a node makes its checkpoint sooner, and turns changes away while that needs the rest.

**What failed.** The first form sized the spare room by the last checkpoint, and noticed a refusal only between pages. It passed the report's script, and pools of 32 MiB.
With 16 MiB the records doubled between two checkpoints, the next did not fit, and its pages kept their room: stuck as before. The spare room now follows the next checkpoint, and is worked out at each answer.

The second form refused a snapshot of a site with two blocks of records, once its file systems were full: a holder had not taken the room that is set aside for it. `Wedged.*` showed that, and it now does.

| Not chosen | Why |
|---|---|
| A full holder drops its copy, and is filled anew | All fill together, so for a moment there could be no copy |
| Refuse whenever the pool is full | A pool of terabytes has room for years of snapshots in its margins |
| Keep the copy in the logs | A new format, for what only small pools suffer |

**Cost.** The copy keeps up to five times its checkpoint, where it kept three and a half.

**Open.** A checkpoint that a power cut interrupts keeps its pages until the next is whole. If two cramped holders are caught so, with a copy larger than the cleaner's reserve, they stick (known issue 93).
A pool that 0.9.0 has already filled to its last block still needs new nodes. Restores and standbys do not ask for room.

**Test.** `RecordsInAFullPool.AreRefusedWhileItCanStillBeEmptied`, with and without room for a rebuild. It fails if nodes do not say that they are cramped. Twelve more seeds passed once.
