# One `clone --count` made clones of two snapshots

**Found by.** An independent test of operators' commands, by a model.

**How it showed.** A nightly job replaced `golden@latest` while 20,000 clones of it were being made. The command exited 0, with
the first thousands of the old image and the rest of the new.

**Cause.** Every round of commits looked the snapshot up by name, at the latest revision.

**Fix.** It is resolved once, at the intent's revision, as other commands do. Each commit expects that snapshot. If it goes, the
clones are [taken back](clones-are-made-in-part.md).

**Cost.** A command whose manager dies more than five minutes after it began exits 3, as others do.

**Test.** `tests/unit/manager/clones_test.cc`: `ClonesAreNeverOfTwoSnapshots`.
