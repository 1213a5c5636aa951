# A commit was called copied because another had taken its revision

**Found by.** The simulator, in seed 13003348 of 0594c287. **It lost acknowledged writes.**

**How it showed.** etcd was put back to its old folder 46 µs after a destage's commit, under a manager that ran on. After the recovery the disk stayed down: "the logs lack some writes up to 41".

**Cause.** The destage had revision 41, and its answer waited until the nodes' copy had that revision. The old etcd gave 41 to another commit, and it was that one which the watch passed to the nodes.
The manager then answered, and the host released its records. The manager did notice "a revision used twice", but a commit, unlike a read, did not look at that again after its wait.

| Option | |
|---|---|
| Look again, as a read does | Not enough. The other commit may come through another manager, or be copied before its answer arrives |
| Fail every commit whose wait spans a new watch | Not built. A holder that catches up opens watches too |
| **After the wait, read the commit's first put at its revision, and compare its id** | Kept. The read is served from the memory that feeds the copy, so it costs etcd nothing |

A mismatch only fails the commit, which its sender repeats. It raises no alarm, since a wrong one would stop the cluster.

**What stays.** A read that waits for the copy has only the second look, and a commit that only erases has neither. If the read fails while the manager still trusts etcd, the commit is answered.
All need an etcd that is put back, and serves again, within the 3 s of that wait. The cost of the read was not measured.

**Test.** `PutBackMetadata.LosesNoWriteWhoseDestageItUndoesBeforeThatIsCopied`, which loses its write under the break `copied-commit-is-the-same`.
