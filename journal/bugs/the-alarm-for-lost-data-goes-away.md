# The alarm for lost data went away while the data was still lost

**Found by.** A model's reading of the project's own notes, then shown on real processes.

**How it showed.** After two logs were lost, a restart of one node, or a `check`, made health `ok`.

**Cause.** The list of hollow segments was only in memory.

**Fix.** They stay in the pool as [flaws](../flaws.md) until they are mended, or the cleaner deletes them.

**Cost.** None.

**Test.** `tests/unit/host/scattered_test.cc`: `TheLossOfEveryLogShowsUntilNoDiskNeedsTheData`.
