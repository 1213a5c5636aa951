# `status` kept forgetting that a rebuild made no progress

**Found by** `Health.SaysWhyARebuildMakesNoProgress`, on one seed, after other changes had shifted its draws.

**Cause.** The complaint was cleared whenever no group was being copied. A stuck move is given up and begun again, and has no job in between. If all were there at once,
the warning went for 10 s or more.

**Fix.** It is cleared only by a round that has no job and nothing to change.

**Cost.** After the fault is mended, the warning stays until the rebuild ends, as it mostly did.

**Test.** `Health.KeepsSayingSoWhileAMoveIsGivenUpAndTriedAgain` watches for ten minutes, and failed on 6 of 8 seeds. Watching for one minute caught only 7 of 40.
With the fix, both tests pass on 60 seeds.
