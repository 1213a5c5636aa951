# Writes got no answer when both the logs and the pool were full

**Found by.** Recorded during development, from [a test of another fix](a-nodes-restart-gives-enospc.md).

**How it showed.** A node stopped, and the logs owed more than the others could hold. Long after it had been given up, a write had neither an answer nor ENOSPC.

**Cause.** Only the wait for the pool's room could end in ENOSPC. A write also waits for credits, which a full log does not grant; for its number; and, once
numbered, for a log to take it. Trims waited in the same places.

**Fix.** While the pool refuses writes, they wait neither for credits nor for a number. While it admits none, trims need no credits, and a log keeps a part of its last chunk for them.

A numbered write that full logs have refused for 5 s is *withdrawn*. It may have one copy, so the owner holds all acknowledgements, and one commit ends the epoch at the
mark and begins the next. There the write's number goes to a zeroing past the end of any disk, and the guest gets ENOSPC.

**Missed at first.** After a restore, a takeover [ends the history](writes-are-replayed-past-the-restored-size.md) at a record past the disk's size, and so dropped what followed
that zeroing. It now passes over it. Earlier releases do not, so nothing is withdrawn below level 6.

An independent test of this fix, by a model, then crashed a host. If the disk had no tail, the first commit dropped the ended epoch, and the usual second one looked for it. A withdrawal now makes no second.

| Rejected, on paper | Why |
|---|---|
| Ending the tenure, so that the client sends the write again | It drops the host's copy of records that may have only one other |
| Giving the numbers out again | Long writes, broken connections and pointers all keep numbers across waits |
| The usual two commits of an epoch's change | Between them a takeover could choose either record for one number |

**Cost.** A full log holds up to half a chunk less of writes.

**What remains.** A disk with a pointer among its unacknowledged records withdraws nothing. Trims that outlast the log's kept part wait until the earlier ones have made room.
Takeovers may fill a log beyond that part, and no trim is then answered: `CrowdedLogs.ShouldTakeATrimAfterAHostsRestart` is expected to fail.
The zeroing is destaged into the disk's map, so `import-diff` takes the disk for changed. A second independent test found that, and it has no test here.

**Tests.** `TrueRoom.AWriteIsAnsweredThoughTheLogsOweMoreThanTheOtherNodesHold`, `CrowdedLogs.RefuseTheWritesOfDisksThatHaveNoTail`, `FullLogsOfAFullPool.*`.
