# Writes get no answer when both the logs and the pool are full

**Found by.** Recorded during development, from [a test of another fix](a-nodes-restart-gives-enospc.md).

**How it showed.** A node stopped, and the logs owed more than the others could hold. Long after it had been given up, a write had neither an answer nor ENOSPC.

**Cause.** Only the wait for the pool's room could end in ENOSPC. A write also waits for credits, which a full log does not grant; for its number; and, once
numbered, for a log to take it. Trims waited in the same places.

**Fix.** While the pool refuses writes, they wait neither for credits nor for a number. A write gets its number only once enough logs have promised room for it, so none
that is numbered needs refusing. Each renewal brings a loop an even part of half the log's free room. A loop asks again when it has used half of that, or needs more.

While the pool admits no writes, trims need no credits. They need no promise either, and may open one of the takeovers' chunks, which compaction gives back.
In a log of under 4 MiB, or once that chunk is gone, writes and takeovers leave them a part of the head. At first only writes did, and an independent test, by a model, found that no trim was answered after a host's restart.

**Cost.** One more small call to each log whenever a loop has used a quarter of its even part, and a round trip for a write that is larger than what is left. Writes stop up to 1/64 of a log sooner.

**Met on the way.** `LightDisks.DoNotWaitForASmallLogThatOutlastsAStall` failed on 11 seeds of 20, against 5 without promises. I blamed the reserve for front records, half of which small writes may now be promised.
The wait was for credits: the new calls made the governor sample just after each burst. They no longer do. It also does not look ahead for a tiny log's only writer, and counts the lent chunks of a log of about 4 MiB as room.
That test still failed on 3 seeds of 20, and which ones changes with any timing. Letting the log settle before each stall made it worse.

**What remains.** From reading: a promise can fail. A log that gave one stops and its spare is full, or a log's own file system fills. If the reserve for front records does not
take those writes either, they wait for room as before. So do those of an earlier release's host.

**Tried, and undone.** In f73d1332 a numbered write was *withdrawn* after 5 s. The owner held all acknowledgements, and one commit ended the epoch at the mark and began the next.
There the write's number went to a zeroing past the end of any disk, and the guest got ENOSPC. 400 random seeds never reached this. Two independent tests, by models, found four bugs in it:

| Bug | State when it was undone |
|---|---|
| The host crashed if the disk had no tail, since the first commit dropped the epoch that the second looked for | Mended |
| After a restore, a takeover [ended the history](writes-are-replayed-past-the-restored-size.md) at that zeroing, and lost what followed | Mended |
| `import-diff` took the disk for changed | Open |
| A restore of a backup made while the writes waited brought 11 of 198 refused writes back. Only the epoch's end in etcd had voided them | Open |

A wait is better than a refused write that takes effect.

| Rejected, on paper | Why |
|---|---|
| Ending the tenure, so that the client sends the write again | It drops the host's copy of records that may have only one other |
| Giving the numbers out again | Long writes, broken connections and pointers all keep numbers across waits |
| The usual two commits of an epoch's change | Between them a takeover could choose either record for one number |

**Tests.** In `tests/unit/host/room_test.cc`: those of `CrowdedLogs` and `FullLogsOfAFullPool`, and `TrueRoom.AWriteIsAnsweredThoughTheLogsOweMoreThanTheOtherNodesHold`.
