# Are the tests as strict as before packing?

A model that wrote none of the changes read the tests, drills and judges that were changed from af31295 to 938e115d. It also searched the unchanged ones for data that now compresses,
and for searches of drives that can no longer find anything. Where reading left a doubt, it broke the product and ran the test.

## The simulator's judge of durability

It now knows a write by its pieces' MACs, and counts racks. As before, some part of a write counts as a copy. On seeds 1 to 20:

| Break | Seeds that it failed, each for too few durable copies |
|---|---|
| None | 0 |
| A write is acknowledged with one copy fewer | 19 |
| The log answers before its sync | 20 |
| It does so for one batch in 16 | 19 |

## Weaker, and restored

| Test | What had happened | Now |
|---|---|---|
| Promise 4c in `tests/promises`, unchanged | It looked for plain stamps in hosts' cache files, and so judged nothing | It unpacks them, with a reader of its own that has only the master key. In one run of 45 s it made 55 checks. It looks after each round, since a timed fault cannot wait for it (ec4439ae) |
| `Appending.AWriteWaitsForTheOneBeforeIt` | It passed with the rule `ack-in-order` broken. It depended on where one length of write meets a chunk's end | It tries 24 lengths, and fails on 3 seeds of 3 under that break (16035ba1, as are the next four) |
| `HostBuffers.ABitThatFlipsDuringADestage…` | It passed with `cache-checked` broken: the cache has an unpacked copy, which the flip did not reach | A new test flips the cache's own memory, and fails on 3 of 3 |
| `HostBuffers.AReplyThatIsNotTaken…`, unchanged | It watched the guest's buffer, which the tail no longer keeps | It watches the packed one too |
| `test_a_full_pool_is_cleaned_and_takes_writes_again`, unchanged | Its 16 MiB of further writes were one byte repeated, and needed almost no room. The repair in `test_monitoring.py` had shrunk likewise | Random data |
| `AbsentPatches`, `UnreadableBases` | They did find their blocks, but would have gone on silently if not | They assert it |
| All drills | Their image had come to compress fourfold, so reads took less of caches and links | It does not compress (38813b4f) |

## As strict

| Change | Why |
|---|---|
| `full_pool_test.cc` trims over a snapshot, not in a clone | A clone's patches are now too small to use the reserve up. Its five rules' breaks are all caught |
| `test_full_pool.py` writes its sectors over a snapshot | Only there does a sector still take a whole block. It fails if the pool never fills |
| `cleaning_room_test.cc` fills by pieces' size | The pools are as full as before |
| The drills' yardsticks count 4,128 bytes a block | That is what is sent: 0.8% more. No bound moved |
| `overload-packed` has pools a quarter as fast | Its blocks take a quarter of the room |
| Its yardstick counts 0.25 + 0.03 of a write's size, and not a quarter of 1.03 | Tables and maps do not shrink, so it now allows them the same 983 bytes a write as the other drills. On four seeds every drive was busy for 99.6% of the time or more, and wrote 9,173 to 9,762 bytes a copy. The yardstick was 8,438 and is 9,175. In `overload-3` they write 35,283 against 33,751. The bound is still 95%, and the drill may no longer miss it by 2% |
| `known_room_faults_test.cc` tries three times to leave writes in the logs | It fails unless that is staged |
| Searches through `as_stored` and `pieces.py`; `images_test.cc`, `test_image_cache.py` | They assert the find, or its effect. The cache's tests now parse the file |
| `batch_test.cc`, `borrower_test.cc`, `turnstile_test.cc`, `group_size_test.cc` | The same cases in the new forms, or moved. One case went with the old way by reference |
| `repair_test.cc` waits a second | For a report. The bound is the same |
| `timing.py` leaves a failed rack's own disks out of the pauses | They are judged as failovers |
| The expected failure about etcd's elections is gone | `Store.DoesNotWaitOutACommitThatWentToADeadLeader` tests the harm itself |
| A reset after `snapshot rm` succeeds; a second `node away` needs `--force` | The product changed on purpose. The reset's tests still rule out a namesake |

## Weak, and not yet restored

`Scattered.TheirChunksOutlastWrapsAndRestarts`, unchanged, passes with `reference-pins-rebuilt` broken. Why, and since when, is not known.
Under that break the pools should find their segments hollow, so `EXPECT_EQ(hollow(), 0)` should catch it. That has not been run.

## Not checked

Of the 150 listed breaks that name a test of hosts, 20 were run, and 3 of them were missed. None was run at af31295, so one may have been missed before.
CI checks only that each break still applies. So `tests/rules/break-rules` should be run whole on a quiet machine: more may have gone blind.
Two of three writes of the hog in `tests/promises` compress, and whether it still fills the pool in its time was not tried.

## Short-lived managers, slow pools and notices

A model that wrote none of them read the tests that 672f0943, 8d0a9b88 and 40a0b76b changed.

| Change | Verdict | Now |
|---|---|---|
| `test_commands_take_effect_once_while_managers_are_killed` gave each life after a command's tenth 0.2 s more | The old test was wrong in one respect: no system commits between two kills if syncs are slow enough. But the new one was weaker. It slowed on a quick drive too, so a manager that needed a second for any reason would have passed. And `ShortLivedManagers` ran only one of its five commands | Lives grow by eight measured syncs, so on a quick drive the pace is the old one. `ShortLivedManagers.CarryOutEachKindOfCommandOnce` runs all five at a fixed pace, with the same assertion |
| `SlowPools.Should…Patience` became a passing test at 5 s and an expected failure at 30 s | Weaker: nothing judged 10 s any more | The workload and bound are back, as an expected failure over 64 seeds together, of which 38 miss it. The other two stay. Trials one after another in one world missed it only twice in 72, so they would not have been stable |
| `History.HeedsTheRemovalOfASiteWithNoPoint…`, new | It demanded [a loss](bugs/backups-took-absence-for-removal.md#only-a-notice-removes): that any site's removal counts once the first is demoted | That case demands the opposite, and has a test on real processes |
| A clone's backup may make 13 requests, not 11 | Looser, by the two that the new check makes. Its bound on bytes is the same | |
| `BackingUpAgainPutsBackWhatIsLost…` bounds what is read from the disk, not what goes to and from the bucket | As strict about what is sent again. It no longer bounds reads of the bucket, which the check of damage now makes | |
| `test_a_removed_disk_comes_back_only_if…` removes the disk at both sites first | The promise changed on purpose. The old assertion is still made, after a new one | |
| The other tests of notices, and the break `bucket-whole-base` | The same cases in the new forms | |
| `tests/fixtures/bucket-1` was made again | 0.8.4 wrote no buckets, so nothing released is left untested | |

# The changes from 322349ae to 3f90d0d9

Read by a model that wrote none of them. Only the bitmap's guard was broken and run.

| Change | Verdict |
|---|---|
| `FullStuckLogs` | Stricter. The load and the reads are the same, and they must now pass |
| `BadSectors` | Stricter. It reads the groups themselves, and also what `status` says |
| The eleven breaks' tests (05b91117) | Stricter or new. None lost an assertion |
| The cluster tests by attachments | As strict, but for the next row. No test that expects a refusal goes through a helper that attaches again |
| `a_bitmap_is_never_of_another_snapshot` | **Was weaker.** A printed name is refused before the bitmap's guard is reached. `HandshakeTest.ABitmapIsNeverOfAnotherExportOfItsName` now fails with that guard broken |
| `tests/sim/checker` | Stricter: a snapshot's name is for one host, and no plain name is excused |
| The simulator's operator, audit and strangers | As strict as before. Their new checks of readers are off in runs that upgrade |
| `moved_blocks`, `older_contents`, `snapshots`, `vm_orders` | As strict. Force does what a removal did |
| The judges of `tests/promises` | Stricter: the excuses for 0.6.0, restores and plain names are gone |
| Its clients | As strict for the old promises. They force the removal of whatever they read, so 4d is not judged there. The last cleaning did not force, and could have waited for good on a reader that a host's fault had cut off. It now forces as it does for disks, which nobody else has checked |
| `OwingLogs`, `LongCheck` | Their loads changed after some seeds failed. The bounds are the same |
| `LightDisksOnFullLinks` | **Weaker.** The first write had to take under 220 ms. Now five of 21 may take longer |
| `commands_take_effect_once_while_managers_are_killed` | As strict on effects. **Weaker** on progress, since kills slow down for a stuck command. `ShortLivedManagers` holds a fixed pace, but only for `clone` |

## One way to run etcd

Read in ad232088 and dfcb4bf4.

| Change | Verdict |
|---|---|
| Three `PutBackMetadata` tests, and a sixth of the simulator's seeds, no longer share their store | They needed another client that raises the revision, which is no longer allowed. The fourth test stays, on the cluster's own store |
| `LoneRevision.IsChecked…ThatHasCompactedIt` | The same damage and assertion, on the only kind of etcd that is left |
| `test_growth.py` replaces the test of adding two members by hand | Stricter: it begins with 0.8.4, compares data, and then loses the first machine |
| `spoil_every_copy` spoils each place in a pool that has the block | As strict: it still requires two pools. The cause that it guesses at was not confirmed |

## The restorations, checked in turn

Read, and not broken, by a model that wrote none of 02057a1a, c8706b3b and aa9376d0.

| Change | Verdict |
|---|---|
| `test_commands_take_effect_once_while_managers_are_killed` paces by syncs | Stricter than the version before, and as strict on effects as the first. The first ten lives of a command are the old ones. Later ones still grow without bound, if slowly, so progress is judged only by `ShortLivedManagers` |
| `ShortLivedManagers` | Stricter. The clones' workload, pace and assertion are the same, and the other four commands are new |
| `SlowPoolsOnEverySeed` | The old workload, bound and last write. As an expected failure it is looser than one for each seed: it shows only when all 64 are mended, and stops at the first seed that misses |
| `History.HeedsTheRemoval…` | Its last assertion demanded a loss, and is now the opposite for four choices of sites. The other assertions are the same. Stricter |
| The last cleaning of `tests/promises` forces snapshots after 30 s | As strict for the promises of 0.8.4, where a reader held no snapshot. **Weaker for 4d:** `holds.py` judges only refusals of `disk` commands, so a snapshot that stays in use for no reason is forced, and nothing reports it. That judge should learn `snapshot rm` |

## Leases, takeovers and confirmations

Read from b2958b4e to 4c474a93 by a model that wrote none of them. No break was run. [The runs](takeovers-tried.md) are told apart.

| Change | Verdict |
|---|---|
| The rack drills' image compressed, and their repair delay was an hour (8d63a24f) | **Was weaker**: reads took a quarter of the links, and no rebuild began. 4c474a93 put the first workload back. `rack` passes with it, and the two on narrow links miss, as the known issues say |
| `ATakeoverTimesItsPhases` runs with `confirm_reads` off | The same assertions. It times the wait for a lease, which only such a host still causes |
| `ConfirmingAReadCostsNoMore…` counts at the first log, not the spare | As strict: the spare is no longer asked. It did not cover an upgrade, which now has a test |
| The breaks `epoch-end-last`, `attach-lease`, `lease-drift`, `absence-damaged-answer`, `lost-copies-go-first` and `orders-records-are-read-again` | The same faults in the new code |
| The break `handover-needs-witnesses` | **Weaker.** It now takes out the question to the logs too, so nothing shows that a test needs `has_witnesses` itself. That alone refuses when an ended epoch of this term has lost two logs |
| Two bounds of `LostCopies` grew by 8 s, to 2 s short of the repair delay (0ac645ce) | Looser, but still within the rule that they test |
| `LostCopiesInSmallLogs` has larger logs, filled by a host that cannot destage. `ReturnAtOnce…` writes less, and `NorDoesItOpen…` keeps its client | The same assertions. The last two were changed because they missed their breaks |
| The simulated operator gives a third of its attaches a host for each name | As strict, and covers more |
| The simulator excuses a removal under a reader if a forced one was asked for meanwhile (ba320190) | As promise 4d allows |
| The simulated operator repeats a drain that was lost with etcd (f0c0d1a4) | **Wider than the assumption**, which asks that only of a command given while fewer than two domains answered. It repeats any, so it would hide the loss of one that the nodes' copy should have had |

`tests/promises` now judges 4d, and a refused removal no longer excuses a reader's error. `test_read_fails` forces its removal, which would otherwise break 4d.

## The follower, and two excuses of the simulator

Read by a model that wrote none of 37a95cee, f8aa4a60, ba320190 and f0c0d1a4.

| Change | Verdict |
|---|---|
| `Following.Status…` | Stricter. The count must still show an erasure that went through no manager, and now with no full reading. So it no longer reaches the census's full reading after a gap |
| `ManyDisks.AQuestionAboutOne…` | As strict. The new probe fires for the same three prefixes, and for clients that had no mirror too |
| The ledger's tests | As strict. Gaps are in `SkipsNoRevision…`, other histories in `GraftsNothing…`, and foreign commits in `AReadReflectsEveryEarlierCommit`. `Bulletins` moved unchanged |
| The mirror's tests | They had 20,000 keys, and no test of the follower filled a page of its first reading. `LoadsRecordsThatFillSeveralPages` now does. Otherwise as strict, by `ItsVersionsAreTheStores…` and `AnswersWithoutReadingTheStore` |
| A removal under a reader is excused if a forced one began meanwhile | As strict wherever the judge can tell which command removed the snapshot. Only that overlap is newly excused |
| The operator repeats a drain that has vanished | **Weaker.** The guarantee excuses a drain that was given while fewer than two failure domains answered. The operator repeats any, on every seed that may lose etcd. A drain that was lost in another way used to hang the run, and now passes. It should ask how many domains answered |

## The lost drain, promise 4d and a turn's buffers

Seed 8, replayed without f0c0d1a4, shows that the checkers were right. Its drains were answered at 16.18 to 16.30 s, during a recovery. Every node had run since 13.28 s, but the first registered at 16.32 s.
No copy is filled until all but one failure domain have, and no commit waits for it meanwhile. etcd was emptied again at 17.22 s. So **the product lost a drain that the guarantee does not excuse**.
It is a known issue, with an expected failure. Nodes register by such commits, so these cannot simply wait.

The operator now repeats a drain only if a manager found too few domains to answer while it was being given. That is the guarantee's excuse and the known issue. It takes the manager's word, for any commit in that time.
400 seeds pass, and only seed 8 repeats a drain. Nobody else has checked this change.

The rest were read by a model that wrote none of them. No break was run.

| Change | Verdict |
|---|---|
| `answers.py` (33adfa9f) | Stricter. A refused removal no longer excuses a reader's error, and no excuse is new |
| `run.py` | As strict. Two readers join the same workload. They draw from its seed, so later draws differ |
| `test_read_fails` | As strict. The planted half is the same. The excuse of a removal without force is now in `test_refused_removal_excuses_no_error` |
| `ATakeoverTimesItsPhases` | The same assertions, but now only with `confirm_reads` off. It no longer shows that a default host reports its four phases |
| `ConfirmingAReadCostsNoMore…` | As strict, and it counts the right traffic: the first log gets 18 kB for 200 reads, and at most 0.2 kB in an idle 0.1 s. With 41 disks it gets 2 to 9% more |
| The nemesis draws `strain_rate` and `slow_path_rate` | As strict, and covers both paths. No fault or bound changed. Every seed is another run than before, and none takes only the slow path |
| The operator's use of `hosts` | As strict. The record and its judges are the same, and it draws nothing. Each request has one name, so only unit tests match several names to their hosts |
| `KeepsItsRecordsThroughARestartOfTheStore` | Stricter. It keeps its first restart, and adds one after an erasure |
| `TheyTakeFewBuffersAndFrames` allows a miss 10 more than a hit, not 7, in the quietest of seven rounds (44c0d16f) | **Looser, but it still tells the paths apart.** On its three seeds a miss takes 6.2 to 7.8 more, and 53 to 57 on the slow path. The reads are now further apart; the old ones took 5.3 on the one seed whose hits had no noise. Two more for each miss would pass |

# dea72b1c, e1de80b6 and 527219ae

Read, and not run, by a model that wrote none of them.

| Change | Verdict |
|---|---|
| The simulated operator repeats a drain | Stricter than f0c0d1a4, and **weaker** than before that. It excuses a drain that is lost because no node had registered, which is an open bug with an expected failure of its own. Narrow it when that is fixed |
| `replace_master_key` polls again | As strict for this version. Only 0.8.4's own race is borne with |
| `warm_as_one_swarm` tries again | The assertions are the same, and one warming must meet them all. A swarm that stalled for 2 s only now and then would no longer be noticed |

# The ledger of room and cold data

Checked by a model that wrote neither.

| Change | Verdict |
|---|---|
| `OwingLogs::write_more_than_fits` | As strict. It still asserts that over 1 MiB is stuck, and the tests' own assertions are unchanged. Four breaks were run: no trim goes ahead, one goes ahead into a snapshot, no cut is needless, and every cut is. Each of the six tests failed under at least one. It no longer writes on until one waits |
| `Site` runs with `allocates_for_log` off | As strict as before, since those nodes behave as they did. With it on, 306 of the 390 tests in the files that fill a file system pass. The other 84 are staged on a pool that has no room once its file system is full. Those that were read fail in that staging. But the many tests that fill none also run a setting that no user has, and need not |
| `ADiskDoesNotWaitForRoomBehindAnothersWholeQueue` | As strict. The same 5 ms now cover the wait for credits, and the room must then be there at once |
| `SurvivorsThatKeepGoingOneWay…` | Stricter. An expected failure became an assertion |
| `cold_after` in the simulator's plans and in `tests/promises` | Stricter. It adds work, and no fault, bound or judge changed |

# The other changes from 1ef32688 to ca843d80

Read by a model that wrote none of them. Nothing had to be restored.

| Change | Verdict |
|---|---|
| `test_status_says_if_their_room_cannot_be_freed` runs every 5 minutes, not every one | As strict, and the guess was right. The old test was staged with a minute's boundary 2, 4, 5, 6, 7 and 9 s after the last restart. At 4 and 5 s a third point came just too late for the pruning, and it would have failed. The next is an hour later, as the docs say, so the test was wrong. Its assertions are the same |
| `NorOnceAnOperatorHasStartedWithoutThem` | As strict. It now stages what it used to get by timing |
| The simulated operator repeats a drain | Stricter. Nodes that have yet to register no longer excuse its loss |
| A host that opens by name, in `test_upgrade.py` | The expected failure asked that 0.8.4 refuse the host, which it still does not. The new test asserts the harm's absence in five cases. The refusal by this version is as before |
| `test_growth.py`'s split | Stricter. The old staging must now end in a recovery. The old assertions stay, for the case that still needs an operator |
| `drill_rack` scores the longer of two waits | As strict where it must pass. `rack-0.2` is new in CI. `rack-0.4` is an expected failure, and does not say which wait misses |
| The tenants' eight new drills | None replaces one. Those on separate hosts ask for 0.7, where the target is 0.9, though `tenants-apart` gets 1.1. `tenants-reading-apart` got 0.73, and **CI does not run it** |
| `History.KeepsADisk…` | The same assertions, for a site that has said that it took over. The promise changed on purpose, and a copy has its own test |
| Nine breaks with new anchors | Each was run and caught: `epoch-destaged`, `lost-copy-in-time`, `block-slow-copy`, `clean-floor`, `bucket-held-elsewhere`, `bucket-rehearsals-removal`, `follower-session-after-an-erasure`, `noted-across-a-leap`, `tenant-boost-rise` |
| The simulator's `cold_after` and spare memory | No fault or bound changed, and three of seven draws keep the default |
| Expected failures in `follower_test.cc`, `light_disks_test.cc`, `slow_pools_test.cc`, `recovered_commands_test.cc` and `test_site_restores.py` | Stricter. They are assertions now |
| `presence.py` lets a wiped node be down while its partner cannot be read | **Looser, and rightly**: a blank pool must catch up first. It covers only that node, only "down", and ends 3 s after the errors. Five planted flaws test those limits |
| `racks_test.cc` | Stricter. It asks for the cause too |
| `nemesis_store.cc`, `lost_metadata_test.cc` and the repair's tests go by codes | As strict. `metadata-lost` is set in the one place that gave the old remedy, and `troubles()` gives the same texts |

## A full file system, once pools allocate ahead

`test_a_frozen_or_full_file_system_is_not_ok` waited in vain for a node to be called `full`. Its pool had allocated 14 MB for its log before the file system filled, so it still had room, and `status` rightly said
only that the file system was full and that no further node might stop. The test now makes the node's files sparse again first, as it already did at its start. Its assertions are unchanged.

Read, and not run, by a model that did not make that change to `test_health.py`: its assertions are the same, and the sparse copy gives the node the state in which it used to start, with nothing allocated.
So it is as strict. It does not show that a node is called `full` once it has used up what it had allocated.

# The last changes before d1e6129e

Read, and not broken, by a model that wrote none of them.

| Change | Verdict |
|---|---|
| `drill_rack-0.4` requires its target | Stricter: the same drill and bound, where a miss was expected. CI runs one seed, and one of four still missed, so that known issue now has no test |
| `LightDisksOnFullLinks` is an expected failure again | The workload and bounds of 0.8.4's test. It passed only while short queues were the default. `LightDisksWithShortQueues` requires the same 20 ms of the same workload |
| The test of a warmed host [boots again after a late file](bugs/warming-ended-before-its-last-chunk-was-written.md) | The same assertions. **Looser in one case**, in which the old test was wrong: a boot is dropped if the host itself counted its file as late. A host that always did so would still fail. A dropped boot can fetch what warming left out, so only a prompt first boot shows that bug, which has no staged test |
| The test of huge pages runs in a fresh process | As strict: the same allocation and assertion, on a heap like a starting host's |
| The judge of presence reads problems whose cause is null | As strict. It looks for the same words, and the excuse still needs an outage |
| `test_a_device_dies_and_is_replaced` repeats the truncation until the device has no size | As strict. It now asserts the fault that it used to assume, and all that follows is unchanged |

# The changes after d1e6129e

Read, and not broken, by a model that wrote none of them. Tests that were only added are not listed.

| Change | Verdict |
|---|---|
| The test of a warmed host repeats `image warm` (f967b764) | As strict. It repeats only until both hosts want the whole set, and that first answer must meet the old assertion |
| `CleanedPool` no longer demands an answer within 3 s (771fa2e9) | Stricter on refusals and on quiet disks. **Looser for a busy disk**, whose writes now wait where they were refused, as promise 5 allows. 64bac1df then bounded that wait by its queue, and 295bcacb put the 3 s back as an expected failure |
| The simulator's full pools and overflowing logs (bfd6cefc) | Stricter: a new judge and a new phase. Two seeds in 19 are other runs than before |
| `OfAToolAndAVmThatBeginToWriteAtOnce…` detaches first (03dff1a2) | The same assertions, and it now reaches the race that it names. It no longer runs beside an idle attachment |
| Two tests of `QueueBeforeALink` (97d592ba) | **Looser, on purpose.** Fairness is judged after 9 s and not 3, and one queue is 216 ms long and not 88. The queue now holds back only after a proof. No promise of 0.8.4 rests on it |
| The guests of `provider.py` attach (404320cd) | As strict, says another model than the one that changed it. EPERM now fails too. No guest had got in since opening by name was deleted, and CI does not run it |
| The simulator's full pools are fuller, on half as many seeds (b1053338) | Its own new plan. No judge changed, and it now catches a break that it missed |
| The drill of foreign delays (cfbefad3) | The same two bounds, over the worst host, and it now demands that a queue was engaged. With `short_queues` it has no jitter, and is an expected miss |
| `test_the_old_drive_stays…` saves its file with CRLF (9cb2bff1) | Stricter |
| A simulated goodbye is not taken as recorded while etcd is empty (8bb6ffcd) | As strict. Its time was not counted past an empty etcd before either |
| `test_a_snapshot_of_a_clone_is_kept_in_memory_only` (0abf1dd2) | Stricter. Its expected failure is an assertion, and a third case resets the disk |
| `test_so_it_is_after_a_rollback…` (bbb39b6c) | Stricter. Its expected failure is an assertion |
