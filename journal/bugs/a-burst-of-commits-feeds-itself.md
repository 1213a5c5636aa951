# After a rack's death, a third of its disks are not taken over in 90 s

**Found by.** A model's first run of `bench/whole-site` at full size, on a machine whose load was 70. Managers went on sending etcd about 200 urgent commits a second, in batches of up to a hundred, and few disks moved.

**Cause.** Read from the code and those counts. A batch that etcd applied, but answered late, was sent again and failed whole. A second member must confirm each failure, which took a read for each commit, four at a time.
That outlasted the callers' patience, so they sent it again. One that did get its answer then made four more calls to learn that it had been applied.

**Fix.** One read confirms all the failures that fit it. A commit in doubt first looks for its own id in the record, with one plain read: even a stale read that shows it is proof.

**Tried.** Nothing else. Longer timeouts would only move the load at which it begins.

**Test.** `Store.ChecksFailuresTogetherAndLetsUrgentBurstsPass` and `MetaTest.ACommitWhoseAnswerWasLostIsFoundByOneRead` count the reads. I did not stage the same overload again.
