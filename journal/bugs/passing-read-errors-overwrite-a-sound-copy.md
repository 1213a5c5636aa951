# Passing read errors made a node overwrite its sound copy

**Found by.** An independent test of repair, by a model.

**How it showed.** During a rebuild, every third read of the surviving pool failed for 5 s. Afterwards up to 9 MiB gave EIO for
good, with health `ok`.

**Cause.** A failed read came back as a damaged block. The mender replaced a segment whenever a partner gave it any block, and
wrote the rest as holes.

**Fix.** A block that could not be read has a seal of its own (`protocol/pool/unreadable.h`), in memory and on the wire. A copy
with such a block is replaced only by a whole one. A failed read is repeated block by block, so that one bad sector hides no
others. A guest waits 30 s for such a block, and without end if the whole drive fails. A log refuses a fetch that it cannot read,
where it used to leave the record out.

**Cost.** A read of a block with a lasting bad sector and no other copy takes 30 s to fail. Older programs take the new seal for
damage, as before.

**Test.** `tests/unit/repair/damage_test.cc`: `ReadErrorsDoNotLetARottenCopyReplaceASoundOne`,
`AReadWaitsForErrorsToPassOnTheLastCopy`. The simulator now fails reads on a partner during a rebuild.

**Tried or rejected.** Having the source fail the whole request: one bad sector would then block the other blocks, and a rebuild,
for ever. The shards' cache knew bad blocks by a seal of zeros, and would have kept the new one. The first error code was `kIo`,
which the image warmer takes for a failure of its own file.
