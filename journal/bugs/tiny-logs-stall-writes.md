# With logs of 4 MiB and no fault, writes waited for many seconds

**Found by.** A storm under the promises' checker, during development.

**How it showed.** Waits of 9 to 30 s on real processes, and up to 6.7 s in the simulator, with the logs half empty.

**Cause.** A disk's share is a part of the log's target intake. When throttling begins, that part is taken from the busiest disk of the last
second, so after a quiet second it is the least there is: one over the number of disks. It then rises by a factor of *e* in about 2 s, and only on
the log whose grant is the lowest. That suits a log that takes many seconds to fill. Here one write of 1 MiB is half the room. Each that
passes looks like a rush and drives the part down again, so it took 12 s to reach a third, while large writes paid at 60 to 500 KB/s.

**Fix.** A floor under that part, while the log is under 55% full. It is nearly one for a log that is very small and turns over quickly, and none
from 16 MiB of room or 5 s for a turn. Larger logs are governed exactly as before.

**Measured.** The longest wait in each of 24 seeds of the test, each change by itself:

| Change | Median | Worst |
|---|---|---|
| None | 1.9 s | 6.7 s |
| Rising up to 3 times as fast on a quick log | 1.8 s | 4.5 s |
| Up to 8 times | 1.4 s | 3.9 s |
| The floor | 0.8 s | 1.2 s |

The tester's script, once each and side by side on a busy machine: the longest write went from 10.1 to 3.9 s, and the storm's worst p99 from 8.3 to 0.4 s.

**Tried.** Rising faster, as above: the part still starts at the bottom. A floor for every log that turns over quickly, whatever its size, worked as well
in the test, but would lift the brake on thousands of disks that share a large, fast log. The first guess of all, pinned chunks, was wrong.

**Cost.** A tiny log fills, and refuses records for a moment, more often. The drill `tiny-logs` is no worse on 8 seeds.

**Test.** `TinyLogs.HoldNoWriteUpForLongWithoutAFault`. It used to be skipped where it would fail, and now fails on three of its eight seeds without the fix.
