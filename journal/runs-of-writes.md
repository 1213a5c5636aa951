# Short writes, a run at a time

**The problem.** Each 4 KiB write paid for five coroutines, its own buffer, its own admission and a message to each log. A prototype with none of those, and no destage, was four times as fast.

**The targets were missed by far, and this work alone gained about a fifth.** Figures are from `bench/one-host`, on eight cores of a machine that compilers kept at a load of 40 to 180.
Each is one run. There, Vitastor made 44,000 writes a second where it had made 114,000 elsewhere: see [beside-vitastor.md](beside-vitastor.md).

## What was built, and what each step gained

One disk at depth 128, with random data. "Before" is aa9376d0, run in the same turn.

| Step | Thousand writes a second | Before | Hosts' µs a write | Before |
|---|---|---|---|---|
| Tickets in place of coroutines, and runs packed on workers (53cf2f70, 37737d9c), under the profiler | 36.7 | 36.1 | 45 | 51 |
| One buffer, one message and one payment for a run (4b539158), under the profiler | 29.8 | 40.5 | 54 | 37 |
| The same, without it | 45.3, 50.2 | 39.5, 42.3 | 40, 38 | 39, 38 |
| A hashed overlay, and runs that gather behind a worker (9c937d05, 2c9b9036) | 48.2, 48.9 | 42.3 | 38, 38 | 38 |
| With destage off the loop and the log's side of runs too (ba320190) | 66.3 | not run | 27 | |

The fourth row gained nothing that could be measured, though each of its changes removed a twelfth of the loop's samples by the profile before it. They were not timed apart.

| Other rows | Now | Before |
|---|---|---|
| Depth 128, data that compresses, at 2c9b9036 | 53.6 | 45.6 |
| One write's median, µs: at 4b539158; at 2c9b9036, which has the log's quicker answer too | 140; 82 | 144; 127 |
| Eight disks at 4b539158, when they still shared one loop | 36.0 | 45.0 |
| Eight disks at ba320190; first writes to clones | 69.3; 87.5 | 44; 49, on 0.8.4 an hour before |
| Depth 128, p99 over the median, at ba320190 | 3.2 | 4.9 to 7.1 |

The storms were not timed. A desktop's writes mostly come alone, so they save coroutines and no messages.

## Choices

- **Records stay single in the appender.** Only the first sending is together. Answers, hedges and lateness keep their rules and their tuning, and were 2% of the loop apart from the tail.
- **A run has a buffer of its own size**, and not a part of a shared chunk. So a quiet disk pins nothing, and the tail's count of memory holds.
- **A write is copied out of the receive buffer.** A worker needs that anyway, and one path serves both.
- **A run waits for its pace and its credits as one.** The first guess was that a write which may wait can take the old path. But a flat-out disk is nearly always paced, so the profile was still full of the old coroutines.
  Only an operator's limit keeps writes apart, since a run would pass it in a burst.
- **Another kind of change takes runs back from the workers**, and packs them on the loop. That wastes some work, and keeps the order of arrival with no queue between the two paths.

## What limits it

At 4b539158 the loop took about 20 µs a write under the profiler, and half of that was in the kernel:

| Share of the loop | |
|---|---|
| Receiving from the client's unix socket, and freeing its buffers | 19% |
| Waking workers, and waiting for the heap's lock | 14% |
| The heap itself | 10% |
| The overlay | 8% |

Destage also held the loop for 16 to 27 ms at a time, which was the p99. It has since moved to workers, and the loop has not been profiled again.
fio took 10 µs a write on its one thread, so no server could have passed 100,000 a second there.

Not tried: workers that spin briefly between runs, and answers by range.

## Tried by another model

About 1.4 million requests on real processes, with trims, kills, freezes, snapshots, forced takeovers and 348 moves between loops, gave no wrong byte.
Overlapping requests that are in flight together now change places more often: in 69 of 1,244 bursts with trims, where 0.8.4 had none in 517, and in 6 of 1,278 with writes alone, against 3 of 551.
By reading, a write that finds no room leaves its run and queues behind trims that came later. NBD allows any order there, and no promise gives one, so it stays.
