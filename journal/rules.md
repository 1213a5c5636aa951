# The rules, and whether the tests notice when one is broken

A test that has never failed shows little. So each rule of the design was split into the clauses that
carry a promise, and each clause was broken by one substitution in the source. `tests/rules/breaks/`
has the substitutions under the names below, and `tests/rules/break-rules` repeats the exercise.

## What it found

Reading the code against the rules found no way to lose a write or to give a wrong answer. Writing the
tests found **two ways for full logs to stop all writes for ever**. No seed of the simulator had shown
either: twelve disks with deep queues did at once, on logs of 4 MiB, after etcd had been down.

1. In a log of under 128 chunks, the reserve for each disk's first unacknowledged record is one chunk.
   It became the head, filled with records that were then destaged, and could not be closed, since that
   takes another chunk. Three of four seeds of that test stopped. An empty head can now be exchanged for a free chunk.
2. With that fixed, its seed 24 still stopped. Each node's head held a different disk's first record, so
   none had two copies, and all the other chunks held records that waited behind such ones. A larger
   reserve would only make this rarer. Destaging unacknowledged records would cure it, but they would
   have to be kept unreadable meanwhile. What was built uses only what exists: the owner replaces its
   epoch, and the old one's end releases everything past the mark. It costs such a disk a stall of 5 s.

Of the first 56 breaks that were run, 7 were missed by the test that seemed to be meant for them. Three
were second guards, which matter only when a plan is out of date: in repair's choice of sources, in a
merge, and in deletion after a restore. The others were the cleaner's own term, its comparison of the
layer, the log's last reserve, and a read whose record has left the log, which 400 seeds did not notice.
Each has a test now. So have the rules of the host, which only the simulator had covered, and some of
them at one seed in 600 ([simulator.md](simulator.md)). Three of the new tests at first passed with
their rule broken: the writes that were to pass one another shared a batch, and two logs that were to be
full still had their reserves. No staging of full logs made a takeover depend on destaging, so its test
stalls the logs instead.

## The breaks

`simulator` means its first 400 seeds. Other tests are in the named folder of `tests/unit`.

### Commits

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `commit-owner` | An owner's commit compares the disk's record | simulator |
| `commit-claim` | A claim compares the disk's record | simulator |
| `commit-claim-layer` | A claim compares the layer whose term it takes | simulator |
| `commit-timeout` | A commit that timed out is undecided, not failed | meta: `MetaTest.ALostReplyIsFoundUnderLaterChanges` |
| `commit-late-copy` | A commit is undecided until a compared revision has changed | meta: `MetaTest.ACommitThatFailedOnATakenNameStaysFailedWhenTheNameIsFreed` |
| `commit-segment-ids` | A segment's id is never used again | simulator |

### Acknowledging

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `ack-two-copies` | A write is acknowledged once two nodes hold it | host: `Appending.AWriteWaitsForItsSecondCopy` |
| `ack-in-order` | A write waits for every earlier write of its disk | host: `Appending.AWriteWaitsForTheOneBeforeIt` |
| `ack-same-epoch` | Both copies are in the same epoch | host: `Epochs.CopiesInTwoEpochsAreNotAPair` |
| `ack-mark` | Each record carries the acknowledged mark | host: `Takeover.AHoleBelowTheMarkKeepsTheDiskDownUntilItIsAccepted` |
| `ack-retry-broken` | A numbered write is sent again after a broken connection | host: `Appending.AWriteOutlastsBrokenConnections` |
| `ack-retry-refused` | A numbered write is sent again after a refusal | host: `FullLogs.RefusedWritesGoThroughOnceThereIsRoom` |

### Boot ids

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `boot-drawn` | A node draws a new boot id at each start | host: `Fencing.OutlastsARestartOfEveryNode` |
| `boot-appends` | A node takes appends only for its present boot | logstore: `ServiceTest.RefusesAnEpochOfAnotherBoot` |
| `boot-leases` | A grant counts only from the boot that the epoch names | host: `Fencing.OutlastsARestartOfEveryNode` |
| `boot-answers` | An answer is complete only from the boot that the epoch names | host: `Takeover.AnOldDiskCannotProveAbsence` |

### Epochs

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `epoch-replaced` | The owner replaces the epoch, even of an idle disk | host: `Epochs.ARestartMovesAnIdleDiskAndDestagesIt` |
| `epoch-committed-first` | A new epoch is committed before it is used | host: `Epochs.NoneIsUsedBeforeItIsCommitted` |
| `epoch-resent` | Unacknowledged records are sent again in the new epoch | host: `Epochs.RepliesOfTheOldOneDoNotCount` |
| `epoch-old-replies` | The old epoch's replies stop counting | host: `Epochs.RepliesOfTheOldOneDoNotCount` |
| `epoch-end-last` | The old epoch's end is fixed only after its replies have stopped counting | host: `Epochs.TheEndCoversWhatWasAcknowledgedMeanwhile` |
| `epoch-destaged` | The old epoch's records are destaged at once | host: `Epochs.ARestartMovesAnIdleDiskAndDestagesIt` |
| `epoch-detach` | A detach destages everything | simulator |

### The log's device

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `log-torn-tail` | A bad batch that no later one vouches for is torn | logstore: `DamageTest.ABadLastBatchIsATornTail` |
| `log-damage` | Any other bad batch is damage | logstore: `DamageTest.ALostBatchIsAdmittedUntilNoEpochCouldHaveUsedIt` |
| `log-unsettled` | A batch vouches only for what was durable when it started | logstore: `RecoveryTest.APowerCutAtAnyMomentLosesNothingAndIsNotDamage` |
| `log-cover` | A torn batch is covered before anything vouches for it | The same |
| `log-failure-final` | A failed sync of the log is final | logstore: `ServiceTest.AFailedWriteIsFinal` |
| `log-pool-failure-final` | A failed sync of the pool is final | poolstore: `StoreTest.AFailedSyncIsFinal` |
| `log-secret` | Guest data cannot pass for a batch | logstore: `DamageTest.AGuestCannotPassItsDataForABatch` |
| `log-uncommitted-epoch` | An epoch that may yet be committed keeps its records | logstore: `ReclaimTest.AReleaseKeepsExactlyWhatMayStillCount` |

### Fences and takeover

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `fence-appends` | A fenced term's appends are refused | logstore: `ServiceTest.ASurveyFencesEarlierTermsOfThatDiskOnly` |
| `fence-settles` | A fence is answered only once accepted appends are indexed | logstore: `ServiceTest.ASurveyWaitsForAcceptedAppends` |
| `takeover-past-end` | Records past an epoch's end are ignored | appender: `History.IgnoresRecordsPastAnEndAndOfUnlistedEpochs` |
| `takeover-append-again` | Records past the mark are appended again | host: `Takeover.GivesASecondCopyToAWriteThatItKeeps` |
| `takeover-source-lost` | The history is judged again without a source that stops answering | host: `Takeover.GoesOnWithoutASourceThatStopsAnswering` |
| `takeover-ends` | A takeover ends the open epochs | host: `Takeover.AWriteThatItDropsNeverAppears` |
| `absence-waits` | Absence is proved for every pair | appender: `History.AbsenceIsProvedForEveryCombinationOfAnswers` |
| `absence-damaged-answer` | A damaged node's answer is not complete | appender: `History.AbsenceIsProvedForEveryCombinationOfAnswers` |
| `absence-damaged-record` | A damaged record is never absent | logstore: `ServiceTest.ARottenRecordIsWithheldAndNeverLooksAbsent` |
| `loss-below-end` | A break below a recorded end is a loss | appender: `History.AnEndOrACutProvesThatRecordsExisted` |
| `loss-pair-gone` | A pair that is damaged or gone is a loss | host: `Takeover.AWipedPairKeepsTheDiskDownUntilItIsAccepted` |
| `loss-operator` | Only an operator accepts a loss | host: `Takeover.AHoleBelowTheMarkKeepsTheDiskDownUntilItIsAccepted` |

### Leases

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `lease-reads` | A read needs a lease | host: `Fencing.AnIsolatedOwnerAnswersNothing` |
| `lease-block-status` | Block status needs a lease | host: `Fencing.AnIsolatedOwnerAnswersNothing` |
| `lease-two-nodes` | A lease takes two nodes | host: `Fencing.OneNodeCannotKeepALeaseAlive` |
| `lease-from-asking` | A lease is timed from when it was asked for | host: `Fencing.ALateGrantIsNoLonger` |
| `lease-drift` | A lease has a margin for drift | host: `Fencing.AllowsForASlowClock` |
| `lease-lists-fenced` | A grant lists the fenced disks | logstore: `ServiceTest.ASurveyFencesEarlierTermsOfThatDiskOnly` |
| `lease-excludes-fenced` | A host takes no lease on a disk that the grant lists | host: `Fencing.TheNodesTellAnOwnerThatNoManagerReaches` |
| `lease-waited-out` | A fence is answered once earlier grants have run out | logstore: `ServiceTest.ASurveyWaitsForTheLeasesThatItFences` |
| `lease-after-start` | After a start, a node waits one lease | logstore: `ServiceTest.ASurveyWaitsOneLeaseAfterAStart` |

### Barring

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `bar-committed` | The old host is barred before a client is served | host: `Barring.LastsUntilAnAttach` |
| `bar-refuses` | A barred host refuses the disk | host: `Barring.LastsUntilAnAttach` |
| `bar-late-attach` | An attach lifts no bar that is newer than the command | host: `Barring.OutlastsAnAttachThatWasOrderedBeforeIt` |
| `bar-without-metadata` | With no manager, only a lease shows that a host is not barred | host: `Barring.HoldsOnAHostThatCannotAsk` |
| `bar-broken-connection` | A new connection waits out the writes of a broken one | host: `Barring.ANewConnectionWaitsOutABrokenOne` |

### Destage

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `batch-one-layer` | A batch stays within one layer | host: `Snapshots.HoldNothingThatWasWrittenAfterThem` |
| `batch-partial-blocks` | Partial blocks are completed from what lies under them | disk: `Batch.GivesTheDiskThatTheRecordsDo` |
| `destage-both-copies` | Both copies are durable before the commit | pool: `ClientTest.AWriterMovesOnFromAFrozenNode` |
| `destage-release-last` | The log is released only after the commit | host: `Appending.ADestageThatIsNotCommittedReleasesNothing` |
| `destage-switch` | Only the entries that have not changed since are switched | simulator |
| `destage-source-gone` | A read whose record has left the log looks again | host: `Takeover.AReadFindsARecordThatLeftTheLogBeforeItsOwnerKnew` |
| `block-checksum` | The host checks each block against its checksum | pool: `ClientTest.PutsABlockTogetherFromDamagedCopiesAndHasThemMended` |
| `block-identity` | A block's checksum covers its address | pool: `Seal.HoldsForOneAddressOnly` |
| `block-tag` | The host checks each block's tag | pool: `ClientTest.RefusesABlockWithAnotherTag` |
| `block-slow-copy` | A slow answer makes the host ask the other copy | pool: `ClientTest.AFrozenNodeCostsReadsMilliseconds` |

### Groups

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `group-version-compared` | A segment's commit compares its group | pool: `ClientTest.ACommitFailsIfItsGroupHasChanged` |
| `group-raised-first` | A group is raised before a restarted member is compared | repair: `RepairTest.ASegmentFromBeforeARestartCannotBeCommittedAfterTheComparison` |
| `group-closed` | A closed group takes no segments | pool: `ClientTest.AClosedGroupTakesNoSegments` |
| `group-inventory` | A node finishes accepted writes before an inventory | pool: `ClientTest.AListingWaitsForAcceptedWrites` |
| `group-drop-version` | Dropping a group names the version | poolstore: `StoreTest.DropsAGroupOnlyAtALaterVersion` |
| `group-returning-compared` | A returning node is compared with its partners | repair: `RepairTest.AnOldDiskCopiesWhatItLacks` |
| `group-returning-source` | A returning node is no whole source | repair: `RepairTest.AnOldDiskIsNotVerifiedByAnOutdatedPlan` |
| `group-returning-absence` | A returning node cannot say that a segment is gone | pool: `ClientTest.AnOldDiskCannotSayThatASegmentIsGone` |

### Snapshots and chains

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `snapshot-by-owner` | Only the owner snapshots an attached disk | simulator |
| `snapshot-cut` | The cut is at the acknowledged mark | host: `Snapshots.HoldNoWriteThatIsStillOnItsWay` |
| `snapshot-cut-locked` | No batch is chosen between fixing a cut and committing it | simulator |
| `snapshot-open-waits` | Opening a frozen layer waits for its destage | map: `Chain.RefusesLayersThatAreUnfinishedGoneOrInALoop` |
| `snapshot-merge-waits` | Merging a frozen layer waits for its destage | cleaner: `ExecutorTest.MergesNoLayerThatIsStillBeingFilled` |
| `snapshot-rollback-waits` | A rollback waits for the disk's detach | simulator |
| `snapshot-remove-waits` | A removal waits for the disk's detach | manager: `Commands.ADiskInUseIsRefusedUnlessForced` |
| `snapshot-clone-name` | A clone compares the snapshot's name | host: `Snapshots.ACloneFailsIfItsSnapshotGoesMeanwhile` |
| `snapshot-rollback-name` | A rollback compares the snapshot's name | host: `Snapshots.ARollbackFailsIfItsSnapshotGoesMeanwhile` |
| `snapshot-exports-fail` | Removing a snapshot fails its open exports | host: `Snapshots.RemovingOneEndsItsExports` |
| `chain-one-revision` | A chain is read at one revision | meta: `MetaTest.ListingsAndBatchesOfAnySizeAreAtOneRevision` |
| `chain-reloaded` | A stale address makes the chain reload | simulator |
| `chain-no-fall-through` | A stale map never falls through to an ancestor | disk: `LayerView.AStaleMapDoesNotFallThrough` |

### The cleaner

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `clean-floor` | No segment at or above the floor is deleted | cleaner: `Cleaner.SparesWhatAnOwnerMayStillCommit` |
| `clean-named` | No segment that a map names is deleted | cleaner: `Cleaner.TwoThatCompeteAndDieChangeNoByteAndLeaveNoGarbage` |
| `clean-follows-merges` | A segment's layer is followed through merges | cleaner: `Cleaner.TwoThatCompeteAndDieChangeNoByteAndLeaveNoGarbage` |
| `clean-own-term` | A manager takes a term before it writes | cleaner: `ExecutorTest.WritesUnderATermOfItsOwn` |
| `clean-changed-map` | A cleaner commits nothing over a map that has changed | cleaner: `ExecutorTest.CommitsNothingOverAMapThatHasChanged` |
| `clean-time-noticed` | Metadata that goes back in time stops deletion | manager: `Restore.StopsDeletionAndLeapsEveryTermBeforeAnyRequestIsServed` |
| `clean-time-segments` | No segment is deleted once deletion has stopped | cleaner: `ExecutorTest.DeletesNothingOnceDeletionIsStopped` |
| `clean-time-records` | No log record is dropped for a disk that such metadata lacks | logstore: `ReclaimTest.AStoreThatWentBackInTimeDeletesNoDisk` |

### Space

| Break | The rule that it breaks | Caught by |
|---|---|---|
| `space-takeover-reserve` | Each log reserves chunks for takeovers | logstore: `ReclaimTest.AFullLogKeepsRoomForFrontRecordsAndThenForTakeovers` |
| `space-takeover-destages` | A takeover that finds no room in the logs destages instead | host: `Takeover.DestagesWhatTheLogsDoNotTake` |
| `space-copy-reserve` | Each log reserves a chunk for copying forward | logstore: `Space.EachClaimLeavesAChunkForTheNext` |
| `space-log-debt` | The pool keeps room for everything in the log | admission: `TurnstileTest.AtTheLineWritesAreRefusedAndZeroingsGoOn` |
| `space-cleaner-reserve` | Destage leaves the cleaner's reserve | pool: `ClientTest.DestageStopsShortOfTheCleanersReserve` |
| `space-repair` | Repair uses neither reserve | pool: `Space.RepairLeavesBothReserves` |
| `space-front-reserve` | The room for front records can be used again | logstore: `ReclaimTest.TheRoomForFrontRecordsCanBeUsedAgainAndAgain` |
| `space-wedged` | An owner whose records wedge the logs replaces its epoch | host: `FullLogs.AreFreedOfRecordsThatAllLackACopy` |

Some clauses have no break, because no small change violates them: a log has one write in flight (it has
one writing task); ids of disks and layers are not reused (they are random); leases and heartbeats are
only hints; counters never authorise a free. The choice of `CLOCK_BOOTTIME` is below the simulator's seam.
The rules of live migration and of snapshots of several disks have none either.

## Where the product departs from the design's rules

| Rule | Change | Why |
|---|---|---|
| A commit is undecided until a compared revision changes | A commit that only creates takes a ticket first, and one that fails on a taken name rewrites its witness | "Absent" can come true again: [exactly-once-commits.md](exactly-once-commits.md) |
| The same | Every commit of a command compares the era in which its attempt began | A frozen manager could wake and carry out a removal that another had refused |
| The same | An owner whose commit stays undecided ends its tenure, and takes the disk over from itself | Its records in memory may be wrong |
| A node grants leases only for epochs that name its boot | The node grants for any term that is not fenced, and names its boot. The host discards the grant | Renewals need not list epochs |
| Leases run out or are handed back | They only run out. A detach leaves no epoch, so the next owner surveys nothing | Simpler |
| The owner replaces the epoch when a member restarts or fails | Also when its log set changes, and when its records wedge full logs | Draining; and see above |
| A takeover appends the records past the mark again | Or destages them, if the logs have no room | Several takeovers could each hold a part of the reserve, and wait for one another |
| Each log reserves chunks for takeovers and for copying | Also for each disk's first unacknowledged record | A log could fill with records that all waited behind a refused one |
| Checksums are salted for each use of a chunk | Each batch also carries a secret of its log | A guest can guess a generation and a position |
| An answer is complete if the node has seen no damage | Damage counts for each disk, until no epoch names a boot from before it | Otherwise one bad block would leave a node unsure for good |
| A host is barred before a client is served elsewhere | The takeover records it as *displaced*, and the first client elsewhere bars it | A VM whose disk nobody else used can carry on |
| A bar lasts until an explicit attach | The attach must be newer than the bar | A late order lifted a later bar. `tests/promises` found it |
| A returning node counts once its inventory is compared | It is verified for each group, and the group's version is raised first | A segment from before the restart may be in no inventory yet: [repair.md](repair.md) |
| A cleaner's commit drops entries whose address has changed | It fails whole if the layer has changed, and an owner does not destage meanwhile | One comparison covers it |
| If etcd goes back in time, deletion stops | Every term also leaps, and logs keep the records of disks that etcd lacks | Terms that were used once must not be used again |

## A gap that the rules leave

A rollback or a reset bars nobody. A VM that was cut off by `disk reset --force`, or that outlived its
host, can reconnect to the same host, and carries on with the new contents under its old page cache.
Barring there would make every reset need an attach. This is from reading the code, and was left as it is.
