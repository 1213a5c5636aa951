# After a drain or a loss that did not fit, trims freed nothing, for good

Found by an independent test of the core on real processes, by a model. No fault is needed: `node drain` at 65% live data on three nodes.
Trimming three quarters of all data then freed nothing, every write was refused, and no disk could be detached.

**Causes.** The cleaner [spent its reserve on live data](the-cleaner-empties-an-absent-node-into-the-others.md). And a destage was held to the
guests' limit, even one that only writes a page of the map. The cleaner sees garbage only after that destage, so neither could move. A lost node
can put the pools over that limit without the cleaner's help, so both needed mending.

**Fix.** When no group has room, a destage borrows from the reserve (`overfill_limit`): data up to three eighths of it, and a batch of pages alone up to
half, so that acknowledged data cannot lock trims out. The cleaner keeps the other half, and in a tiny pool as near to one whole segment as there is. Admission
and repair count none of this as room. Nodes enforce it, since a host's view is too late to stop a large batch. No message changed: a batch of pages
names the purpose `kPage`, which older nodes hold to the old limit.

**Dropped.** Writing those pages as upkeep, as the finder suggested: nothing would have bounded it, and it does nothing for a trim that is behind a write in the log.

**What remains.** Logs that owe more than can be borrowed still wait for room; trims and removals make it. A file
system with nothing left at all has no reserve to lend. A pool that 0.4.0 has filled beyond half the reserve needs a removal or a new node.

**Cost.** A host with a late view can take one node a little into its reserve, where it used to be refused and go elsewhere.

**Tests.** `CleaningRoom.TrimsFreeAPoolAfterADrainThatDoesNotFit` and `...AfterALossThatDoesNotFit`, which pass with the cleaner's fix alone, and
`ClientTest.PagesOfTheMapBorrowAPartOfTheReserveThatDataCannot`. `ClientTest.DataBorrowsAPartOfTheReserve` fails if data is held to the guests' limit.
No test of a whole cluster makes data borrow. One that shrank the file systems under a log passed
without the fix, since those pools never fell below five fourths of their use, and was dropped.

## Trims waited behind writes that did not fit

Recorded during development. It showed on a file system that another file had filled. Losing one of three nodes with up to 4 MiB in the logs did not show it.

**Fix.** Once destage has lacked room for 5 s, a batch of pages alone puts the whole blocks of the tail's trims into the map, and commits with the same mark. The trims stay in the
tail, so reads are unchanged, and are applied again in their turn. No format changed.

**Cost.** If every log that has the tail is lost just then, `accept-loss` gives a disk that has those trims and lacks the writes before them.
That commit now notes the last such trim in the epoch, and the loss that `status` and `accept-loss` print says so. In the disk's own record the note would have outlived a rollback, and the numbers that it names.
`OwingLogs.AcceptingALossSaysThatTrimsWentAhead` fails without the note.

**Behind a snapshot.** The layer that is filling is then the snapshot's, so at first no trim went ahead, even after its removal. The owner now asks, at most every 20 s,
whether a snapshot or a clone still needs any of its cuts, which may read every layer's record. If none does, none ever will, and trims go ahead. Until the cut is destaged, only
segments that are wholly dead come free. The tests are `OwingLogs.ATrimFreesRoomThoughASnapshotBeforeItIsStuckInTheLog` and `ATrimDoesNotGoAheadIntoARemovedSnapshotThatHasAClone`.

**Tests.** `OwingLogs.ATrimFreesRoomThoughTheWritesBeforeItDoNotFit`, which was expected to fail. `ATrimThatWentAheadKeepsItsPlaceAmongTheWrites` and `ATrimDoesNotGoAheadIntoASnapshot` hold what the fix could break.

## Trimmed writes took the room back, and a full tail took no trim

Both were found by an independent test of that fix on real processes, by a model, with 120 to 180 MiB in a log and the file systems filled by another file.

**Causes.** A batch looks only at its own records, so it stored writes that a later trim had killed, in the room that the trim had just freed. The trim did not go ahead a second time.
The only disk was all zeros, and the pool stayed full. And a tail at its bound made a trim wait like any write, for a destage that only the trim could allow.

**Fix.** Trims go ahead again after each ordinary batch, which deletes the running maximum. While destage lacks room, zeroings may pass the tail's bounds by 8,192 records.

**Missed at first.** The test passed by its seed: on 8 of 12 others the trims were still held to the pace of a destage that had all but stopped. One slow run had hinted at it, and I blamed the test.
A disk whose destage lacks room is now not paced. Both tests pass on seeds 1 to 24, and keep one that failed.

**Considered.** Leaving killed writes out of a batch would drain faster than one round every 5 s, but it changes every destage for a case that needs another file to fill the drives.

**Tests.** `DeadTails.WritesThatWereTrimmedDoNotKeepThePoolFull` and `ATailThatIsFullTakesATrim`.
