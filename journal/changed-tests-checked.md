# The tests that changed since 0.4.0, checked

A reviewer, a model that wrote none of the changes, read every change since 0.4.0 to a test, a judge or a drill that already existed.
"Run" marks what was run as well.

## Loosened

| Test | Change | What was done |
|---|---|---|
| `Limiting.ASilentHostThatKeepsItsDiskLearnsOfALimit` | It waited 31 s for 10, and the manual allowed 30 s | Both are put back. It passed at 10 s, but by luck, and soon failed on a seed. The host was then [fixed](bugs/a-limit-is-never-applied.md). Run: it passes |
| `test_nothing_is_served_without_the_key` | Its wrong keys asked for a plain name, which is now refused with any key | It could not fail there. They now come with a good token |
| `Tokens.AReaderThatCameBackBehindAProxyLetsGo` | Removed, since a tool with a VM's token sends the same requests | The trade is sound, but 0.4.0 kept promise 3b here. It is back as an expected failure |
| `test_a_vanished_client_loses_its_disk...`, and the bar in `tests/promises/ownership.py` | A remote client that lost its disk no longer bars its machine | The old client is still judged to stay out. The rest of 3a is an open bug that had no test: `Tokens.ARemoteVmThatLostItsDiskShouldBarItsMachine` |
| `tests/promises/holds.py` | A token that hangs up with no goodbye may hold until force | It excuses an open bug against 3b, which is new for remote clients. `test_a_client_that_is_killed_out_of_sight_lets_go` shows it |
| `Holding.OutlastsTheClosingOfAWritableSecondDrive` | Its first drive no longer writes | The old case is added again. Run: it passes |
| `MovedBlocks.AreReadWithoutAManagerByAHostThatMissedTheMove` | Rightly made plain, but nothing showed that the bug remains in a pool that is short of room | `MovedBlocksInASmallPool` now ends in that expected failure |
| The drills' `--may-miss` and `--by` | Two strict marks became optional, and their 2% then grew to 300% and 5% after they failed | Kept, as expected failures that go by the draw: 0.4.0 ran none of the three, no target moved, and a bare `drill` still exits 1. They are open bugs. Run: see below |
| `tests/promises/dev.py` | An upgrade from 0.2.0 has no remote guest | Less is covered, with cause: that release gives no tokens |

| Drill | Seed 1 | Seed 2 | Target | `make test` allows |
|---|---|---|---|---|
| `slow-pool-10`: p99 of reads, ms | **1.39** | 0.44 | 0.48 | 1.92 |
| `narrow-nodes-3`: Jain's index | 0.984 | **0.975** | 0.98 | 0.931 |
| `overload-packed`: writes | **94.3%** | 95.6% | 95% | 93.1% |

## Rightly changed

| Test | Why |
|---|---|
| `RestoredMetadata.KeepsOfALaterDisk...`, 4 MiB to 3 | It checks the staging only. Run without the fix: all three seeds fail, with 4.0 to 5.3 MiB against a bound of 3.25 |
| `test_the_logs_are_empty_after_a_restore` | Its power cut raced and could not fail. The test above replaces it, though not on real processes |
| `test_guests_carry_on_while_etcd_has_no_quorum` | It could demand writes beyond a full log, which nothing promises. As many must succeed, and the logs are as small |
| `Nemesis::mount_late` | It spares only the pool of a drive that has never registered, and so holds nothing. Its refusal to start is safe |
| `audit.cc`: health | The new excuse needs both a lack of room for a stop and one for a rebuild, which is promise 8's own condition. Only `degraded` is excused now |
| `Http.DoesNotWaitForALookUp...` | The product now looks names up itself, with a port, and first tries a name as a number, which asks no server. Same assertions |
| `tests/promises`: EPERM beside a rival that wrote | Promise 6 allows it. Before tokens, all guests of a host were one client |
| `tests/promises`: a proxy's old connection is fenced only by its own token | Until then the host sees no broken connection. Direct ones are judged as before |
| `tests/promises`: a forced attach spares the process that runs it | Promise 3a says so |
| `tests/promises`: a node may be left out of a listing | Only that node, from the start of its removal to 3 s after |
| `test_chaos` and the simulator play other faults on their seeds | Kinds were added, and none removed. Upgrades meet those only once complete |
| `tests/sim`: a goodbye is lost with a host that stops, as with one that dies | It does not read it. A goodbye now also has a deadline |
| `Health.IsNotOkOnceAPoolsDataWritesFail`, `HostBuffers.ABitThatFlipsBeforeTheSecondCopy...`, `Restore.StopsDeletionAndLeaps...` | New staging reaches the same state. Same assertions |
| `MovedBlocks.AreNotTakenForLost...`, `SlowRequests.AWaitForMetadata...` | Likewise |
| `Holding.EndsWhenAQemuThatOnlyRead...`, `AWriterIsKnownThough...` | Likewise. QEMU closes a dead socket as it reconnects |
| `Wedged.ARollbackPastSuchASnapshotKeepsIt`, and the rule `discard-detour` | The disk now opens. Its bytes, and the refusal of a write, are checked |
| `CleaningRoom.WhatWasAcknowledgedIsDestagedAboveTheGuestsLimit`, new since 0.4.0 | Removed, since it passed without its fix too. Run: it was not failing. Its replacement covers pages of the map only |
| `test_hosts_warm_together...` | Metrics may name no disks |

## As strict, or stricter

| Test | Note |
|---|---|
| `tests/sim/checker`, and force in the last audit | Every excuse is narrower: a barred host, a killed tunnel, a refused write or zeroing |
| `tests/promises`: naps, refused zeroings, hosts that died, a migration's remote source | Every excuse is narrower |
| `test_a_log_that_was_put_back...`, `test_a_folder_that_lacks_only_the_last_moment...` | The old cases stay as expected failures, the first as a race. Each has a new plain case |
| `test_a_folder_that_was_put_back_serves_no_disk_unasked` | It needs one command fewer |
| `ADriveStartsWithABadSectorInItsLog` | Moved, with a smaller log and a longer wait. Run: the old text passes too |
| The flips in a host's memory, hedges on a full link, tiny logs | Moved and made plain, with the same bounds or tighter |
| `test_hold_limits.py`, `KnownNameFaults`, and the expected failures of `Tokens`, `Checking`, `Migrating`, `Members`, archives and `node drain` | Each is plain now, or still expected to fail |
| The staging of `GivenUp`, and `test_a_tar_that_is_cut_between_its_members` | The first now requires a disk to be named as having lost data. The second has more cases |
| The rest of `test_remote_clients.py` | Tokens where there were plain names |
| `tests/rules/breaks` | The texts follow the code. No rule is gone |
| `FullPool.ALargeZeroingIsDoneWholeOrChangesNothing`, `AZeroingThatFreesBlocksGoesOnWhenNoRoomComes` | Run without the fix: both fail, the first on zeros in the middle of a refused request |

## The promises

`docs/guarantees.md` promises no less than 0.3.0's manual did. Two rows are narrower in their words, which its other pages already had: a returning node hands out the segments that it
has, and a snapshot gives EPERM too. Elsewhere the manual now gives less in these places:

- A remote client that is killed keeps its hold, and so does a proxied reader that had to reconnect. Promise 3b stands, so these are bugs.
- A remote client needs a token, as do `qemu-storage-daemon` and a hidden process. With a token, an unknown program has one connection.
- A large trim that covers parts of blocks, and frees fewer blocks than it has such ends, is refused whole in a full pool. Its whole blocks used to be zeroed.

## Later changes

An independent tester, a model, read these.

| Test | Verdict |
|---|---|
| `Silence.IsNotThatOfAPeerWhichWasAwayAndIsNowFull` | As strict. Its wait now fails where it hung |
| `StraightWrites.AFrozenNodeCostsAStreamLittle` | As strict |
| `LargerLogTest.OwnersAreAskedEvenly...` | About as strict: the floor of an interval fell from 200 to 180, its ceiling from 300 to 240, and the mean must be 200 |
| `CleaningRoom.APoolThatWasFull...`, which is new in 0.5.0 | Loosened in part: up to 4 MiB may pass before the refusal, where the first write had to fail. It now kills the fullest node |

Another reviewer, a model, read the [four changes of staging](bugs/cluster-tests-that-raced-with-their-staging.md) and [a fifth](bugs/unsettled-data-eats-the-spare-space.md).

| Test | Verdict |
|---|---|
| `test_a_node_makes_no_log_where_a_mount_would_hide_it` | As strict. It waits for its own unmounting |
| `test_a_drive_that_hangs_holds_up_no_reload_or_start` | Stricter: the drive now surely hangs |
| `test_flipped_bytes_are_never_read_and_check_mends_them` | Stricter: more is damaged |
| `test_logs_are_quiet_while_all_is_well` | Looser: any lines could come before its quiet second. That wait has gone since |
| `OwingLogs`, three minutes for 10 s | Needed to show the open bug, but the plain case lost its 10 s. It has both waits now |

## Since 0.5.0

That reviewer wrote none of these changes either, and read every one to an existing test, judge or drill. One assertion was put back.

### Looser, with cause

| Test | Change | Verdict |
|---|---|---|
| The simulator's judge of EPERM | A migration's destination is a rival before it writes | Sound: the manual gives it the disk once its source exits. It is wider than that, since the source need not have exited. It excuses only an EPERM on that host, and a planted test holds the rest |
| The judge of proxied holds | A plain detach within 3 s of a fault need not end one | Sound by promise 3c. Any fault counts, since the history does not say whom one struck. Planted likewise |
| `Nemesis::give_up_too_soon` | Hosts stay off until the removed nodes are back | Sound: it took two nodes' storage. The silent loss that it showed had no test, and is now `BothCopies.ALogThatIsPutBackToBeforeALastWriteAndALostPartnerAreReported`. Not run against the bug that it was written for |
| `Nemesis::wipe` | It also wipes the log of a node that has never registered | The wait keeps data safe, but promise 8 has no such exception. It is back as an expected failure: `KnownFaults.ANewNodeThatLosesItsPoolAsItRegistersJoinsUnaided` |
| `test_logs_are_quiet_while_all_is_well` | Two named lines may come, up to a bound | About as strict: it watches 4 s for 3, and no longer skips what comes first |
| `Members.ElectALeaderBeforeAFailoverBegins`, new since 0.5.0 | Expected to fail | Its fix was taken out, so the bug is open again |
| `test_a_member_that_missed_a_second_restore...`, likewise new | It gained two cases, and lost the refusal of a plain restore after `--attempt 2` | The cases are sound, but the loss had no cause. It is put back. Run: it passes |

### As strict, or stricter

| Test | Note |
|---|---|
| `CleaningRoom.ADiskDestagesThough...` | Its check of the staging comes before the writes. Limit and seed are the same. Run: the old text passes too, on six seeds |
| `LateOrders.NorDoesItEvictTheHostLate` | The host with the late order still reads it. Run: the old text passes on its three seeds, and on a fourth the silent host loses its disk to a failover |
| `Holding.AWriterIsKnownThough...` | The write is now surely lost. Same assertions |
| `Tokens.AToolWaitsOutTheWrites...`, `ARemoteConnectionDeliversNothingOnceAToolHasWritten` | The tool no longer wins against a VM. The same late write is staged behind a dead tool and a closed VM |
| `Tokens.AToolThatIsWritingWithOneKeepsOtherWritersOut`, `AToolLeavesAVm...`, `OneThatAProxyLeft...` | More programs, and both clients' writes are checked. Refusing a proxy at its opening is no weaker than at its write |
| Expected failures made plain: `OwingLogs`, `Wedged`, `Failover`, the drive that hangs | Each keeps its staging and bounds, and checks more |
| Three tests of commands with several names; `RpcTest.RefusesBadCallsAndCarriesOn` | They follow fixes: status 3 for 1, and a damaged message counts as lost |
| `Images.ARemovedSnapshotIsAnImage...` | It follows a fix, and is stricter about the file |
| Drills on small logs | Half of all drills are still of nodes, on 32 MiB. Half of the hosts' now have small logs |
| `CleaningRoom.APoolThatWasFull...`, `test_flipped_bytes...`, `test_two_tars_in_a_row`, `test_a_refused_backup...`, `LogDeal.TheHostsOfALogThatFails...`, `tests/promises` | Tighter bounds, or more cases |
| The etcd harness, the libvirt machines, `tests/rules/breaks` | No assertion changed, and no rule is gone |

### The promises

`docs/guarantees.md` has not changed since 0.5.0, but for one row that it gains: a takeover scans no log. No bug behind a promise that is still narrowed has been fixed. Other pages give less in these places, each the cost of a fix:

- A removed snapshot's image is kept in memory only, so it no longer outlasts a host's restart.
- A command of which only some names take effect exits 3.
- After a remote or proxied client is killed, a local tool needs `disk detach --force` to write.

## Since 0.6.0

A model that wrote none of these changes read them. The simulator's checker and the tests of etcd were only read.

### Looser, and mended

| Judge | Change | What was done |
|---|---|---|
| 3a for tokens, in `tests/promises/tokens.py` | A tool's name that is opened again begins anew | That is the rule, but it also excused a tool that reconnected, saw another client write, and wrote on that same connection. No tool may, whether it has written or not, and the judge now says so. Run: both cases of `test_tool_writes_though_another_has_since_it_opened` failed before. Real runs of 186 s and, from 0.6.0, 160 s have no violation |

### Looser, with cause

| Test | Change | Verdict |
|---|---|---|
| 3a, in both checkers | A client that lost a disk no longer bars newcomers on its machine | The promise has lost that sentence, and the changelog lists the break. The client itself is still judged to stay out |
| 6, in both checkers | A VM explains another's EPERM from its opening. The simulator also lets a reader be denied reads once a migration's destination has opened | The first is the manual's rule. Real runs gain a bound: a VM that has hung up is an excuse only until that is recorded. A denied VM gains no excuse from a rival in the simulator |
| `BothCopies.LogsThatArePutBack...`, `ALogThatIsPutBack...` | They were expected failures with a fault at once, and are plain with one after 0.3 s | Stricter otherwise: the metadata is away, and only a report passes. The fault at once is now an assumption, and its test accepts the older write |
| `KnownFaults.AHostWhoseClock...`, `ABitThatFlips...` | Moved to `assumptions_test.cc` | The first holds only with `confirm_reads`, and the default is held to one lease. The second now asserts the flipped bit. Both are assumptions, and neither is a fix of the default |
| `test_health_is_not_ok_with_too_few_members...[1]` | It needs three machines | One member on one or two machines is still `ok`, and no expected failure says so any more |

### As strict, or stricter

| Test | Note |
|---|---|
| 9, in `storm_verdict.py` | The second wording has the first's condition, over the same time |
| The rest of `tests/sim/checker` | It gains rules for openings, refusals, saved VMs and writes before a confirmation. Two VMs on one host now overtake each other |
| `BothCopies.RotInALastWrite...`, `NodesWaitForALateMount...` | Made plain. The first must be named through a second crash. The loss under a hidden log is still staged, after an operator's word. Run: all of `BothCopies` and `Assumptions` pass |
| `WedgedBehindAnother` | Only the way to the wedge changed. Both checks that it was reached stand, and the four tests are untouched. Run: they pass. Not run against the bug that they were written for |
| `Failover.ManagersThatRestartGoOnHoldingBackSuchADisk` | It waits for that disk's strike, and not any disk's. Every count and time is the same |
| `test_a_member_that_missed_a_second_restore...` | Its expected failure is a plain case, and it goes on to `ok`. The cases of days went with `--attempt` |
| `test_damage_that_most_members_share...` | Four cases for two. It needs the alarm, a refused backup and a restore |
| `test_a_folder_that_lacks_only_the_last_moment...[3]` | It needs exit 3, so no success is claimed. It no longer puts the folder back |
| `test_a_log_that_was_put_back_does_not_vouch...` | Both cases are plain, and the host is frozen for the backup |
| `tests/promises/guest.py`, in df8dd4d | Read by a model that did not write it. A relayed guest that is stopped after the faults now reconnects to say goodbye, if its last connection ended without one. Promise 3c keeps its disk until then, so the plain `disk detach` that follows was rightly refused. The limit is the same 20 s, and no judge changed. A guest whose goodbye was heard does not return, so a host that keeps such a disk still fails that detach. The new connection sends no write, and is recorded and judged as any other |
