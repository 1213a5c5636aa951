# An image's move began together with a storm

**Found by.** The drill `shallow-links`, once other changes had shifted its draws. In 0.8.0 it misses on two of seeds 1 to 4, with 0.934 against 0.95.

**How it showed.** For six seconds guests had three quarters of the links.

**Cause.** An image moves to its third copy once guests have been quiet. The manager learns of them from heartbeats, so 0.3 s into a storm they still seemed quiet, and the first order was of full size.

**Fix.** The first move is one segment, and each round that is still quiet doubles that. Seeds 1 to 12 now give 0.971 to 0.974.

**Wrong guess.** That a round's 256 MiB went on with no further look. A first move of 16 MiB changed nothing: a single order had done the harm.

**A first form** began small again after any round that moved nothing, and `Spreading.ADiskStaysOnItsLogsNodesUntilItIsAnImage` failed. I guessed that nothing seemed due just after a move.
A trace showed that spreading an image puts the next move off each time. Now only busy guests, or the end of the work, begin it anew.

**Not taken.** Postponing the move in the drill would have hidden it.

**Left.** A storm that begins in the middle of a long move still shares the links with the orders that are under way.

**Test.** The drill, unchanged.
