# `check` passed, and health was `ok`, while a disk had lost sectors

**Found by.** An independent test that checked recorded histories, by a model.

**How it showed.** A guest wrote 512 bytes of a block that was bad in both copies. The block was stored again under a good seal, with its other sectors
marked as lost, and the cleaner dropped the old segment. Reads gave EIO, and nothing reported it. Health was `ok` even for the bad block itself.

**Cause.** The scrub asked only whether each block passed its seal. And health could not count a block that is bad in every copy, because it may be garbage.

**Fix.** A pool treats a segment with lost sectors as a flaw, from the moment that it stores or reads it, so it is marked on the drive. Heartbeats
list the flaws that are beyond mending. While there are any, each manager asks the maps who reads those blocks (`manager/health/losses.cc`), by the
code of `check`. Health is `degraded` until it knows, and while anybody does.

**Cost.** Nothing without damage. With it, a census and two walks of each such layer's map, every 5 s at most and for a twentieth of the time.
A heartbeat lists 1,024 segments at most, so a loss could hide behind that many with bad garbage. Health is therefore `degraded` while a list is full: `ManyHopelessSegments.KeepHealthFromOk`. `check` has no such limit.

**Tests.** `tests/unit/host/check_test.cc`: `ALossLastsUntilEverySectorIsWrittenAgain`, `SectorsThatAreStoredAsLostCountToo`.

**A false alarm.** The finder's script sometimes flips a stale second copy of the block in a pool's file. `check` then rightly mends the other node and exits 0.

**Rejected.** Having `check` record its findings in etcd. What only the scrub or a guest found would be missed, and a record made during a passing fault would keep health from ever
returning by itself.
