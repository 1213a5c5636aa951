# A node that had reached no manager stopped without settling

**Found by.** An independent test of orderly stops, by a model.

**How it showed.** After a power cut only the nodes were started, and then stopped. They said nothing, and replacing their logs lost
8 MiB.

**Cause.** The settler was made only once a manager had answered, and the stop dropped the error that said so. A stop also passed
over every segment with a flaw, though one that only records lost sectors can be read whole.

**Fix.** A pool that does not serve yet makes a settler for the stop. A stop tries each segment itself, flawed or not. A drive that
has failed, or cannot begin to settle, logs "keep the log".

**Cost.** None. A pool of an older format still opens its log only after a manager has answered, so it warns and settles nothing.

**Test.** `Scattered.SoDoesOneThatHasReachedNoManagerSinceItsStart`, `AbsentPatches.ThatAreLostDoNotKeepAStopFromSettling`. The
warning has no test. The second test first passed without the fix, because a longer write had gone into a batch of its own.
