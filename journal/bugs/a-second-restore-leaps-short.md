# A second restore could leap short of the first, and the logs stayed full

**Found by.** An independent test of set-up and restores, by a model.

**How it showed.** Every write hung, with health `ok`.

**Cause.** Each leap was a random amount from the backup's values. Nodes kept what had a later term for ever.

**Fix.** Leaps are numbered, and drives remember the number. One that finds a lower leap refutes it, and the managers leap past.
New groups start at the leap too.

**Cost.** A second restore may leap twice.

**Test.** `tests/cluster/test_restore.py`: `test_a_second_restore_leaps_past_the_first`.

**Tried.** A leap from the clock was rejected on paper: 31 bits of term leave less than two a second.
