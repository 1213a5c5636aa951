# Writes get no answer when both the logs and the pool are full

**Found by.** Recorded during development, from [a test of another fix](a-nodes-restart-gives-enospc.md).

**How it showed.** A node stopped, and the logs owed more than the others could hold. Long after it had been given up, a write had neither an answer nor ENOSPC.

**Cause.** Only the wait for the pool's room could end in ENOSPC. A write also waits for credits, which a full log does not grant; for its number; and, once
numbered, for a log to take it. Trims waited in the same places.

**Fixed in part.** While the pool refuses writes, they wait neither for credits nor for a number. While it admits none, trims need no credits, and a log keeps a part of its last chunk for them.
So a full log holds up to half a chunk less of writes.

**Open.** A write that has its number still waits, and so does all that follows it on that disk. Takeovers may also fill a log beyond the kept part, and no trim is then answered.

**Tried, and undone.** In f73d1332 such a write was *withdrawn* after 5 s. The owner held all acknowledgements, and one commit ended the epoch at the mark and began the next.
There the write's number went to a zeroing past the end of any disk, and the guest got ENOSPC. 400 random seeds never reached this. Two independent tests, by models, found four bugs in it:

| Bug | State when it was undone |
|---|---|
| The host crashed if the disk had no tail, since the first commit dropped the epoch that the second looked for | Mended |
| After a restore, a takeover [ended the history](writes-are-replayed-past-the-restored-size.md) at that zeroing, and lost what followed | Mended |
| `import-diff` took the disk for changed | Open |
| A restore of a backup made while the writes waited brought 11 of 198 refused writes back. Only the epoch's end in etcd had voided them | Open |

A wait is better than a refused write that takes effect. **Left to try:** have the logs keep the epoch's end durably before ENOSPC is given.

| Rejected, on paper | Why |
|---|---|
| Ending the tenure, so that the client sends the write again | It drops the host's copy of records that may have only one other |
| Giving the numbers out again | Long writes, broken connections and pointers all keep numbers across waits |
| The usual two commits of an epoch's change | Between them a takeover could choose either record for one number |

**Tests.** In `tests/unit/host/room_test.cc`. Those of `CrowdedLogs` and `FullLogsOfAFullPool` are expected to fail.
