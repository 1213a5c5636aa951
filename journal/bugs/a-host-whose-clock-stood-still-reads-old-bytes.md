# A host whose clock stood still read old bytes

**Found by.** A model's reading of the assumptions, then shown in the simulator.

**How it showed.** A host was paused with its clock. Another took its disk and wrote. The first resumed, believed that its lease had most of a second left, and answered a read.

**Cause.** A machine whose clock and memory both say that nothing has happened learns otherwise only by asking.

**First fix, as a setting.** With `confirm_reads`, a read waits until two logs have granted a renewal that was sent after it came. Renewals are numbered, so no clock takes part. Reads that come together share a renewal.

**Price.** Random 4 KiB reads from the host's cache with fio, on one machine over loopback, built at `-O1`, with a load of about 50 on 32 cores. Three runs of 3 s each way, in turn:

| Depth | Off | On |
|---|---|---|
| 1 | 39,000 to 59,000 a second, median 4 to 15 µs | 3,700 to 5,100, median 153 to 173 µs |
| 32 | 76,000 to 111,000 | 60,000 to 87,000 |

A boot is mostly such reads, one after another, and each also wakes three logs. So 0.8.0 left it off, and its default could give a stale read.

**Fix.** It is on by default. Two changes lower its price. A confirmation names only the disks that wait, where a renewal names all of them with their marks.
It is still a `kRenew`, so older nodes answer it. And a read fetches its blocks while the logs answer.

**What failed.** At first a link had one call out at a time. On a full link a read then waited for two slow round trips: the drill `narrow-uplinks` had a p99 of 459 to 599 ms
on seven seeds, against 325 to 378 ms in 0.8.0 and a limit of 500. Confirmations now overlap once one has been out for 20 ms, which gives 325 to 393 ms.

**Cost.** The round trip. Also, reads stop as soon as two of a disk's three logs are silent, and not a lease later.

**Tests.** `Assumptions.AHostWhoseClockStoodStillAnswersNothing` and `ConfirmingAReadCostsNoMoreOnAHostWithManyDisks`. `UnconfirmedReads` holds what is promised with it off.
Confirmations would hide a broken lease, so `Fencing` runs both ways, and two simulated clusters in five turn them off.
