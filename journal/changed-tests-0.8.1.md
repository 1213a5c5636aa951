# The tests that 0.8.1 changed

A model that wrote none of them read every change to an existing test, judge or harness from 648e3e18 to 1c6b9013. Each trial below ran once.

## What was wrong

| Where | Fault | State |
|---|---|---|
| `promises/tokens.py` | Sorting by end was looser. If a client saw an old connection drop after its next had said goodbye, that excused every later EPERM. The judge of 0.8.0 found such a planted violation, and the new one did not | Mended: but for a tool's, a connection ends when its next opens. The reviewer wrote this, and did not have the five records that led to the sort. Both their shapes are unit tests |
| The break `group-returning-source` | Reworded, it did not compile | It is as in 0.8.0 again, like its code |
| `check_naps` in `promises` | Unchanged, so it does not know that a restore ends attachments. `--seed 2 --seconds 45 --rounds passing power_cut restore` reported a paused VM's disk that was reset 8 s after a restore. By the record this is a false alarm, and the old VM was refused | Mended since: it excuses only attachments that were asked for before the restore ended |
| Power loss in `promises/faults.py` | It ends the closed sockets of all processes, so it also discards late messages of those that live or were only killed. The judge is unchanged | Open |

## Tried with a planted fault

| Change | Planted | Result | Verdict |
|---|---|---|---|
| The FUSE drive, and `hang` | A node, and then a host, waits for a hung file system without limit | Five of six tests fail, and all pass without it. The sixth, of a drive that hangs in use, got no fault of its own | As strict |
| `tokens.py` | An EPERM after both of a rival's connections, and after a replaced one | Found | As strict, once mended |
| `ownership.py` | A destination writes after a cancel, with an earlier write under way | Found. 0.8.0 missed it if the cancel named another host | Stricter |
| `attachments.py` | An attachment is lost, with a restore only before its opening or after its refusal | Found | Looser only across a restore, which now must end it |
| `sim/checker/refusals.cc` | A migration is refused while its source runs, or before it exits | Found | Looser only for a source that has exited |
| Power loss | A socket is closed behind a cut | Its bytes arrive without the change, and not with it. They still do if the peer had half closed, which Millpond does not | It ends the late heartbeat |
| `Images.GuessesAskSlowManagersOnlyOnceForTheChain` | No semaphore | Fails, with 255 requests | It shows its bug |
| The other 11 new or reworded breaks, and `lease-block-status` | Each break | All caught | As strict |

The violations that were planted in judges are now unit tests. With the mended judge, a run of `test_chaos`'s seed and length passed.

## Looser or narrower, and only read

| Test | What it no longer shows |
|---|---|
| `Images.SetsOfTwiceTheFileHitInProportion` | A host that restarts just after images have moved. This one was run: without the new wait it fetches 50.7 MB, and the limit is 30.4. That cost of time remains |
| `PutBackMetadata.IsRuledOutOnlyByTheOperator...`, three of `KeyServiceTest` | Service with no operator while two failure domains are down. The changelog has the step |
| `VmOrders.ASaveResumesThoughItsHostNeverSawItStop` | A restore elsewhere while the saving host stays down, which now takes `allow-resume` |
| `test_every_kind_of_disk_follows_its_vm` | A boot with UEFI variables and no `<reconnect>`, which is now refused |
| `Takeover.ALogThatRestartsInTheMiddle...` | Progress with a second successor. Its assertion of safety is the same |
| `Health.NamesAPoolThatTakesNoData...` | The warning after 25 s, since the drive now recovers |
| `LostSnapshots.TwoDisks...` | Accepting the loss. Its way on is to remove both disks, which is less than the expected failure asked for |
| Tests of full pools that now keep no room back | The default setting. Their sizes and assertions are the same, and most of `FullPool` runs both ways |
| `promises/room.py` | An ENOSPC from 70% of the capacity that is left beside the kept room. Its author planted a violation below that |

None of these was seen to hide lost data or a wrong answer.

## As strict or stricter, and only read

- `Fencing`, `Appending` and `Assumptions` keep their old cases with unconfirmed reads, and add confirmed ones. The simulator now tries leases alone in 40% of its seeds.
- Tests that accept a loss read as a new client, and two require the old one to be refused.
- The tests of `b.part`, of checksums beside an old program, of core files and of voided stamps are gone. Each has a successor.
- `Store.ReadErrorsAtAStartFreeNothing` and the test of a manager that freezes in a failover keep their old cases among more. `Failover.ManagersThatRestartGoOn...` knows a hold by another field.
- The simulator has two more faults and uneven data, and one exemption fewer. Its libvirt always shows a handover, so only staged tests have a source that resumes.
- Most tests of real processes now spread a host's disks over loops. `test_loops.py` and timed runs do not force that.
- The rest add cases or assertions, follow a new message or figure, or make an expected failure an ordinary test.
