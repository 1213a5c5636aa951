# A tiny machine capped the pool for good

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With pools of 512, 64 and 512 MiB, started in that order, the capacity was 124 MiB, with no warning. With the tiny one last it was 992 MiB. A cancelled drain did the same.

**Cause.** A limit that keeps back over two thirds was waived only if it was lower than the present one. So one that was taken while the tiny machine had a single partner stayed.

**Fix.** In that case the limit becomes the size of the whole pool, whatever it was. Lifting it altogether was rejected: a fairly full pool would then get no room kept back when a large node joins.

**Test.** `KeptRoomOfTwo.ATinyNodeDoesNotShrinkThePoolThoughItOnceHadOnlyOnePartner`.
