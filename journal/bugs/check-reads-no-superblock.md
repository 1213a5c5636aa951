# `check` never read the superblocks

**Found by.** An independent test of repair, by a model.

**How it showed.** Both superblocks of a pool were damaged in turn, with a clean `check` after each. The node could not start
again.

**Cause.** Only a start read them.

**Fix.** `check` and the scrub compare the superblocks of the pool and the log, and a divided drive's labels, with memory
(`node/drive/twins.h`).

**Cost.** None.

**Test.** `tests/unit/repair/damage_test.cc`: `CheckMendsTheSuperblocks`; `tests/unit/host/lost_nodes_test.cc`:
`CheckMendsTheSuperblocksOfALog`.
