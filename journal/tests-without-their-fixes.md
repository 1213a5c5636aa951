# The tests of 0.8.3, without their fixes

Many tests from 7d5a2afa to ae211bd6 had never been seen to fail. A model undid their fixes at ae211bd6, a file or a hunk at a time, and ran each commit's new tests once.
65 tests failed. None was found to be weak, but not all were tried.

## By a rule break

The 16 breaks in `blank-drives.toml`, `last-copies.toml` and `overlays.toml` were all caught. `blank-pool-never-needed` was on two seeds of three, and the others on every seed.

## By undoing part of a commit

Only the first line of each failure was read. Undoing a part may break more than the bug did.

| Commit | Undone in | Tests that failed |
|---|---|---|
| 013ee757 | `host/nbd/handshake.cc` | `test_a_backup_against_a_later_snapshot_takes_a_copy_back` |
| 13b03ba8 | `manager/health/node_status.cc` | `UnequalDomains.StatusCountsNoRoomThatNoCopyCanUse`, `UnequalDomains.APlannedStopIsToldWithNoAdviceToRemoveAndNoCopiesOfNoSize`, `test_a_failed_drive_can_be_unmounted_and_then_waits_for_its_mount` |
| 1cd4db05 | `manager/etcd/gateway.cc` | `Store.AnElectionSendsNoReadOnToTheDeadLeader` |
| 2949cd9a | `host/cache/squad.cc` | `Images.ASquadWaitsOnlyOnceForAMemberThatIsSilent` |
| 32b9b7e2 | `manager/etcd/comparison.cc` | `LoneRevision.IsCheckedInAnOperatorsEtcdThatHasCompactedIt` |
| 32b9b7e2 | `manager/etcd/cross_check.cc` | `LoneRevision.ThatIsDamagedInUseHidesNoChange`, `LoneRevision.ThatIsDamagedInUseAdmitsNoLateCommit`, `LoneRevision.ThatIsDamagedInUseIsNotRead` |
| 48f24372 | `host/nbd/connection_pieces.cc` | `test_a_write_in_pieces_goes_on_after_a_reader_has_come` |
| 48f24372 | `tools/libvirt/hook.cc` | `test_no_edit_of_a_save_puts_an_ejected_snapshot_back` |
| 4ea068de | `manager/etcd/roll_call.cc` | `test_a_restore_that_was_never_started_lapses` |
| 5612819a | `host/appender/links.cc` | `Verdicts.AHostThatReachesOneNodeLosesItsDisksThoughAnotherNodeIsDown`, `Verdicts.ADiskServesWithin3SecondsThoughOneNodeStillHearsItsHost` |
| 623a1161 | `host/role/exports.cc` | `test_queued_writes_land_behind_a_reader_only_if_their_client_is_there` |
| 6e4f745a | `host/role/attaching.cc` | `VmOrders.NoVmMigratesOntoADiskThatItHasNotPlugged` |
| 6e4f745a | `host/role/clients.cc` | `VmOrders.NoToolWritesUnderAnOverlay` |
| 6fdb2077 | `host/disk/destager.cc` | `LongTrims.StoreNoWholeBlocksForTheirEnds` |
| 703a9efe | `node/log/service.cc` | `FullLogsOfAFullPool.TakeATrim`, `QuicklyFilledLogs.AFastHostThatLosesThePoolsStopsNoOthersWrites`, `QuicklyFilledLogs.TakeTrimsFromAHostThatHasHadItsPart`, `FullLogsOfAFullPool.AnswerEveryWrite`, `TrueRoom.AWriteIsAnsweredThoughTheLogsOweMoreThanTheOtherNodesHold`, `KnownRoomFaults.WritesGoOnWithoutAManagerWhileLogsAndPoolsHaveRoom`, `CrowdedLogs.AnswerEveryWriteAndThenEveryDisksTrims` |
| 7a02e7f2 | `manager/membership/liveness.cc` | `Verdicts.AManagerThatIsFarBehindWithAHostAndItsLogsLeavesItsDisks` |
| 7d4ad094 | `node/pool/leaving.cc` | `RecoveringDrives.SoIsOneWhoseGroupsHaveNowhereToBeRebuilt` |
| 7f186b09 | `host/nbd/handshake.cc` | `test_a_vm_migrates_away_from_a_host_that_is_down` |
| 7f186b09 | `host/role/attaching.cc` | `test_no_stale_xml_migrates_a_vm_onto_an_earlier_medium` |
| 7f186b09 | `host/role/clients.cc` | `VmOrders.NorBetweenItsExitAndItsHook` |
| 7f186b09 | `tools/libvirt/domain.cc` | `test_an_old_save_does_not_pass_with_a_later_saves_stamp_written_into_it` |
| 8f89a337 | `tools/backup/client.cc` | `test_an_export_that_waits_for_its_host_can_be_stopped` |
| 923023d1 | `manager/repair/assessment.cc` | `Parting.NoNodeStopsWhoseRoomGuestsNeed` |
| 923023d1 | `manager/repair/third_copies.cc` | `UnequalDomains.AnImageIsNotWrittenAgainForAThirdCopyThatCannotFit` |
| 96ca0841 | `manager/health/trial.cc` | `Health.IsNotOkJustAfterACutOfAHostThatTheManagerCannotCall` |
| 9efc50ad | `manager/membership/liveness.cc` | `Verdicts.LogsThatDiedEarlierDoNotKeepADeadHostsDisks` |
| a752cb56 | `storage/admission/room.cc` | `TwoMachinesOfARack.AreBothRebuiltIfRoomWasKeptBackAfterTheFirst` |
| a9c9c8db | `manager/health/census.cc` | `ReplacedKey.IsWarnedOfWhileACutOffHostWritesUnderTheFormer` |
| a9c9c8db | `tools/config/master_key.cc` | `MasterKeyFile.StaysIfItsReplacementCannotBeWritten` |
| ab223a13 | `host/role/host.cc` | `Verdicts.ALoneManagerDoesNotEmptyANodeThatHostsReach`, `test_a_node_and_a_host_start_though_they_list_only_a_lost_manager` |
| b7410df4 | `node/role/bay.cc` | `ReleasedDrives.OrUntilItsTimeAwayEnds`, `ReleasedDrives.OneThatHasFailedIsClosedUntilItIsReplaced` |
| c39b78ff | `manager/repair/settle.cc` | `KnownDriveFaults.ANodeThatCannotReadTheOnlyGoodCopyIsDrained` |
| cf69be96 | `tools/cli/roles.cc` | `test_a_host_answers_nobody_in_the_clear` |
| d4970c6d | `tools/cli/etcd_role.cc` | `test_a_member_stops_once_its_folder_is_covered`, `test_a_member_waits_for_the_mount_that_it_last_ran_on` |
| d575ae2b | `host/disk/disk.cc` | `MissingSegments.ADiskThatHasLostItsMapAnswersEveryWrite` |
| df075410 | `host/disk/disk.cc` | `LogsLostInTurn.LoseNoWriteThoughTheMasterKeyIsMissing`, `StuckTail.OutlastsEveryLogWhileThePoolsAreFull`, `StuckTail.IsCopiedToTheSpareWhileTheMetadataIsAway` |

## Not shown

Not tried: the commits on speed and fairness (89ce63db, 19d8f6b2, 993ac6a7 and 6be5b681), those that only add tests, `tests/promises`, the tests for libvirt 11, and those of blank drives that no break names.
Two failed for another reason than their bug: `test_a_remote_qemu_writes_on_through_any_number_of_readers` and `test_a_save_fits_though_its_stamp_has_the_medium_before`.

These were not seen to fail. Some hold what a fix could break, or are expected failures. For the rest, the part that matters may not have applied or compiled by itself.

- `BlankDrives.AWriteWaitsForAMapThatOnlyALateNodeHas`
- `CrowdedLogs.TakeATrimAfterAHostsRestart`
- `Diagnosing.ABurstIsNoMeasureOnceEveryPoolHasFallenBehind`
- `Diagnosing.APoolWithALongQueueIsNotSlowIfItWritesMuch`
- `Diagnosing.ButItIsIfItWritesLittle`
- `Diagnosing.ThePoolThatIsFirstToReportARushIsNotSlow`
- `KnownDriveFaults.APoolWithABadSectorInItsIndexIsUsedAgainAfterAPowerCut`
- `KnownFaults.TheTrialOfAnImportLeavesItsTargetAttachedThoughTheHostFails`
- `KnownRoomFaults.HostsThatTakeTheRoomInTurnWithoutAManagerTakeNoMoreThanThereIs`
- `LogsLostInTurn.LoseNoWrite`
- `Members.AreSeenToLoseALinkThatEtcdCountsTwice`
- `Members.TheBetterOfTwoIsToldApartThoughTheirCertificatesHaveOneSubject`
- `ReleasedDrives.ASoundOneGoesOnServing`
- `StuckTail.IsNotCopiedIfItCanBeDestaged`
- `Verdicts.AHostThatReachesEnoughLogsKeepsItsDisksWithoutAManager`
- `Verdicts.AManagerThatFallsBehindUnevenlyMovesNoDisk`
- `Verdicts.ANodeThatOnlyHostsReachIsRebuiltOnceItsDriveFails`
- `VmOrders.ASaveOutlastsAForcedDetachOfAToolThatOnlyRead`
- `VmOrders.AnotherHostLetsAVmGoOnThatHasLeftOneThatIsDown`
- `VmOrders.ButNotOfOneThatWritesMeanwhile`
- `VmOrders.NorFromOneWhoseMachineHasRebooted`
- `VmOrders.NorIfTheSourcesServiceIsDownToo`
- `test_an_export_that_begins_while_its_host_restarts`

## Tests that might have failed by chance

**The unmounting of a failed drive.** The cause that 628144e2 guessed is right. A mount namespace that another test makes keeps a copy of the mount, so the same image gives back the file system that was shut down.
The old form failed in both runs beside such a namespace, and passed all six in a namespace of its own. The present form passed both runs beside one, and 30 of 30 on a shared machine.

**etcd.** The two tests of a member's mount, that of a restore whose other members were reinstalled, and that of a lost manager each passed 30 of 30, beside builds and other tests.
