# Damage that was found while the partner was away was forgotten

**Found by.** An independent check of clients' histories, by a model.

**How it showed.** A node logged that it could not mend a segment. The partner came back, health was `ok`, and the loss of that
partner lost the block.

**Cause.** A suspect was tried once, and only the node knew of it.

**Fix.** It becomes a [flaw](../flaws.md): marked in the index, tried again, and reported, so that health is `degraded`.

**Cost.** An entry of the index, and one more sync, for each segment that is mended.

**Test.** `tests/unit/repair/damage_test.cc`: `DamageFoundWhileThePartnerIsAwayIsMendedWhenItIsBack`,
`TheyCountAsMissingUntilTheyAreMended`.
