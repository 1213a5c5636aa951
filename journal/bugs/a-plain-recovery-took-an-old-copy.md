# A plain recovery took an old copy

**Found by.** An independent test of the metadata, by a model, on real processes. **It lost acknowledged writes.**

**How it showed.** Node c was down while d and e joined. After a power cut b and c came up first, and `metadata recover` exited 0. Health was `ok`, one disk gave older bytes, and another was gone.

**Cause.** Silent domains were counted by the list of nodes in the copy that was found. c's listed neither d nor e. b had held later revisions, and had dropped them without a trace.

**Fix.** A node keeps the state for which it dropped its copy, and a copy that is behind that needs `--force`. A new node counts only once the older ones have heard of it. [voters.md](../voters.md) has the options and the cost.

**Tests.** `ChangedHolders.AnOldCopyIsRefusedOnTheWordOfANodeThatHasDroppedItsOwn`, `ANodeThatTheOthersHaveNotHeardOfCountsOnlyOnceTheyAreGivenUp`, and `AnyHolders`.
