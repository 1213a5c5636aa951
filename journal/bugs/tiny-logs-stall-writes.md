# With logs of 4 MiB and no fault, writes wait for many seconds

**Found by.** A storm under the promises' checker, during development. It is still open.

**How it showed.** Waits of 15 to 30 s. The tester's script last gave 8.8 s, in one run.

**Likely cause.** Traced in the simulator only, with 24 disks, of which four write up to 4 MiB at once. Such a log has four ordinary
chunks, so its fill jumps between 0, 0.5 and 1.25. The governor's target stayed near 5 MiB/s, but the part of it that one disk gets began at
1/24 and took 12 s to reach a third, while the intake was well under half the target. Each large write that passes drives that part down
again, and it rises far more slowly than it falls. A write of 4 MiB waited 7 s for credits, with the log half empty.
The earlier guess was pinned chunks. They did not shrink the log in this trace.

**Not tried.** Letting the part rise faster on a log that turns over in under a second. Every overload drill depends on that loop.

**Test.** `KnownTinyLogFault.NoWriteWaitsLongWithoutAFault`, which is skipped where it would fail.
