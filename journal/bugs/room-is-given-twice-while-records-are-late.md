# Room was given twice while records were late

**Found by** a model that traced a seeded test. `TrueRoom.WritesThatWaitForTheirNumbersDoNotOverrunThePool` had failed once, when only the timing of marks changed. It then failed on 8 seeds of 40.

**How it showed.** With 5.5 MiB of room left, 48 disks each wrote 256 KiB while the logs' drives or the host's link were slow. All 12 MiB were acknowledged. Such records stay in the logs until room is made, so nothing is lost, but they take the room that is kept for zeroings.
The excess is at most what hosts have in flight. The margin of 1/128 covers that in all but small pools.

**Cause.** A host counted a record's room for a second after giving it its number, and a log only once it had written it. A record that took longer was in neither account, and its room was given out again each second.

**Fix.** A host holds the room until the record is acknowledged, and the second runs from then. So it does for a boot list, until that is stored.

**Left.** Other hosts do not know of that room, and can take it: at most the late host's part of what was left. That is known issue 172.
A log could count as debt what hosts say is on the way to it, as they already do with each renewal. [That was built](../drills-on-twelve-seeds.md#wrap-both-has-lost-its-margin), and is not kept yet.

| Acknowledged, MiB | Before | Now | Only the log counts | Both |
|---|---|---|---|---|
| The only host reaches no log for 10 s; 6.0 of room | 12 | Fits | 12 | Fits |
| Three hosts, and logs that take 3 s for a write; 5.5 | 12 | Fits | Fits | Fits |
| One of two hosts has a link of 128 KiB/s; 5.5 | 10.25 | **7.5** | Fits | Fits |

A log that counted only the records in its writer's queue missed the slow link.

**Cost.** A host locks its books once for each record as it is acknowledged, in place of once for each run as it is numbered. It was not timed.

**Tests.** `LastRoom`, and `AdmissionGateTest.RoomIsHeldUntilAViewCanShowItsRecordOrItsDiskHasStopped`. The first test now passes on all 40 seeds.
It no longer notices room that is taken before a record has its number, since that is now held too. `LastRoom.IsNotTakenByWritesThatWaitForTheirNumbers` is for that.
