# A node that was stopped in good order left data in its log

**Found by.** An independent test of cuts and restarts, by a model, and the project's own notes.

**How it showed.** With a slow pool, nodes exited after 3 s in silence, and replacing their logs lost a whole disk. A busy node
did not try, none tried for over a minute, and `dev down` killed them after 10 s.

**Cause.** Progress was counted in whole segments. A busy log went on lending, so there was no end to wait for.

**Fix.** A stopping node lends nothing more, settles everything, counts bytes as progress, and gives up only after 20 s without
any. It then logs what is left.

**Cost.** A stop in a storm takes as long as writing the log's pinned part to the pool, while the node serves. The unit waits an
hour, and `dev down` ten minutes.

**Test.** `tests/unit/host/scattered_test.cc`: `ANodeWithASlowPoolSettlesBeforeItStops`, `ABusyNodeSettlesBeforeItStops`.

**Tried or rejected.** Not fixed: if two nodes are *killed* and both logs replaced, unsettled data is lost. That is the loss of
both copies, and only writing every byte twice would prevent it. `status` now reports it for as long as a disk needs the data.
