# A host whose clock stood still read old bytes

**Found by.** A model's reading of the assumptions, then shown in the simulator.

**How it showed.** A host was paused with its clock. Another took its disk and wrote. The first resumed, believed that its lease had most of a second left, and answered a read.

**Cause.** A machine whose clock and memory both say that nothing has happened learns otherwise only by asking.

**Fix, as a setting.** With `confirm_reads`, a read waits until two logs have granted a renewal that was sent after it came. Renewals are numbered, so no clock takes part. Reads that come together share a renewal.

**Price.** Random 4 KiB reads from the host's cache with fio, on one machine over loopback, built at `-O1`, with a load of about 50 on 32 cores. Three runs of 3 s each way, in turn:

| Depth | Off | On |
|---|---|---|
| 1 | 39,000 to 59,000 a second, median 4 to 15 µs | 3,700 to 5,100, median 153 to 173 µs |
| 32 | 76,000 to 111,000 | 60,000 to 87,000 |

A boot is mostly such reads, one after another, and each also wakes three logs. So it is off.

**Tests.** `Assumptions.OneThatConfirmsReadsGivesNoStaleRead` fails with it off. `AHostWhoseClockStoodStillTakesNoWriteAndReadsForOneLeaseAtMost` holds what is promised then.
