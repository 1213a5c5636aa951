# Rot in a log's last write passed for a torn write

**Found by.** A model's reading of the project's own notes, then shown on real processes.

**How it showed.** One bit flipped in the last record, and the partner was lost with the host. The disk opened with the write
before.

**Cause.** Only a later batch says that an earlier one was durable, and a quiet log wrote none.

**Fix.** After 50 to 100 ms with no batch, and after a start, the log writes an empty one. The record is then known to be lost,
and the disk stays down until `accept-loss`.

**Cost.** One block of the log for each pause, at most twenty a second. A write that arrives just then waits for it, 0.4 ms at
most. Damage to what was written in the last 100 ms before a crash still passes.

**Test.** `tests/unit/logstore/recovery_test.cc`: `ButNotOnceTheLogHasBeenQuiet`.

**Tried or rejected.** Calling a last batch with a good header and bad data lost. A power cut tears batches in just that way, so
with one node lost as well a disk would stay down with nothing missing.

Telling rot from a tear by its shape: a CRC can find one flipped bit, but drives spoil whole sectors, and a packed record's checksum is not of what is stored.

**The rest cannot be told apart.** Take two histories. In one the write was acknowledged, the host and one node were lost within 0.1 s, and the other
copy rotted. In the other the power failed while that copy was being written, nothing was acknowledged, and one node was lost. They leave the same bytes
everywhere, and the second is promised to recover unaided. Only a second write to the log before each answer would part them, which doubles a write's
time. A last batch that cannot be *read* is known for damage. `BothCopies.RotInALastWriteIsReportedAfterAPause` is the same fault 150 ms later.

**But it need not be silent.** A torn batch's table usually survives. A start keeps how far each epoch went in it, as a mark, so that a second start still knows.
If the record after a disk's history is among those, and enough other logs are lost to have held its other copies, the disk opens and `status` warns until `accept-loss`.
It is a warning, and health stays `ok`, because the second history must recover unaided.

The plain rule, to doubt whatever no partner denies, would fire after a power cut that tears both copies. So one log must be lost. Rot in both logs' last batches, or in the batch's own table, still passes.

Tests: `RotInALastWriteIsReportedAfterACrashAtOnce`, which fails without this, and `APowerCutThatTearsBothCopiesRaisesNoDoubt`.
