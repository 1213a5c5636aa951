# An erasure or a read was called copied for another commit's revision

**Found by.** Reading what [an earlier fix](a-commit-was-called-copied-for-anothers-revision.md) had left.

**How it showed.** Only in a staged test. etcd is put back while an answer waits for the nodes' copy, and another commit takes that revision.

**Cause.** Only a commit with a put was read back after the wait, and it was answered if that read failed.

**Fix.** A commit that only erases is read back too, and so is a read of single keys that the copy lacked when it began. A read-back that fails, fails the request, which its sender repeats.
Giving every commit a put would have added a record to each erasure.

**What failed.** At first a repeat was read back at its first copy's revision, however old. Once that was compacted it failed for ever, and repair stood still in the simulator's seed 47. A revision that had counted before the request is no longer read back.

**What it costs.** One more read of the manager's memory for those requests. It was not measured.

**What stays.** The read-back asks the memory that feeds the nodes, and not the nodes. If two managers follow different histories for a moment, one can take the other's revision on a node for its own, until its next append is refused.

**Tests.** `HistoryTest.AnErasureThatEtcdLosesBeforeItIsCopiedIsNotAnswered` and `NorIsAReadOfSuchAChange`.
