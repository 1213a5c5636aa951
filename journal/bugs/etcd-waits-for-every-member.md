# After all of etcd has stopped, two of three members do not make a quorum

**Found by.** A recorded limit, which an independent test by a model turned into a script. It still shows, and is meant to.

**Why no fix is safe.** Say that A and B return, and C does not. In one history the last commit is on A and C, and A's disk has then been put back to a copy from before it. In another that commit was never
made. A and B hold the same bytes in both. So whatever starts them in the second starts them in the first, and loses a confirmed commit to one old disk, which the cluster promises to survive.
`Members.AnOldDiskOutvotesNoCommit` stages the first history.

**Considered.**

- Drives now note each commit before it is confirmed, so nodes can tell the two apart, and do raise the alarm after a wrong `start-without`. But a log does not show its revision until etcd has applied it, by when A and B have a later term,
  and C's log loses to theirs. The notes also lack what was committed while no node answered, and members know no nodes.
- A mark of an orderly stop is copied with the folder.
- Committing to all three members would let any two start, and would stop all commits while one is down.

**Remedy.** `metadata start-without`, by which the operator says what the disks cannot.
