# Halving the time of CI

## The problem

`.ci/run` took 30 minutes on 32 cores. No test, seed or limit might be weakened, and no test made flaky.

A model measured each step on a machine that others kept at a load of 25 to 110, so CPU seconds are the figures to trust.
The old `.ci/run` was not timed step by step.

| Step | CPU seconds | Wall time under that load |
|---|---|---|
| Plain build | 3,000 | |
| Linters | 3,980 | 602 s with 8 jobs |
| Sanitized build | 3,530 | 346 s with 12 jobs |
| Unit tests, simulator and drills | About 900 | The longest is a share of `etcd_test`: 92 s |
| Cluster tests and fixtures, less 12 upgrades | 2,340, half of it in the kernel | 256 s with 16 workers |
| Promises | 280 | 94 s |
| Sanitized tests | Not known | Stopped after 420 s on 14 shared cores, with 22 of 47 ended and none failed |

The first five come to 13,750 s, or 7.2 minutes of 32 cores. With the old release's build, the promises and a guess of
3 or 4 minutes for the sanitized tests, the estimate was 13 to 15 minutes.

From a fresh checkout of 33f17b8, on a quiet machine, **the whole took 979 s**: the build 86, the unit tests 59, the cluster tests 439,
the promises 191 and the sanitized tests 199. Lint (354) and the sanitized build (131) ran beside the tests. The promises lost 120 s
to the failure below, without which the whole would be a little over 14 minutes.

## What each change gained

**Cluster tests one by one, not file by file.** The tests add up to 4,500 s and use half a core each. Eight workers
therefore need at least 560 s. Sixteen took 256 s in a lighter load. One test takes 180 to 256 s, so more workers would gain nothing, and it
must start first. Groups are derived from fixtures' scope. Only the order is a list, which may be stale.

**Lint and the sanitized build beside the tests.** They are 7,500 CPU seconds, or 3.9 minutes of the whole machine,
and the cluster tests leave 23 cores idle. Reserved cores were considered and not built: they would stand unused
during the first build, and do not divide on two cores. Idle priority has neither fault. The sanitized *tests* stay
out of it, since those of etcd run by the clock and would starve.

**Precompiled headers.** CPU seconds for one file:

| File | Without | With |
|---|---|---|
| `host/role/pins.cc` | 4.2 | 1.8 |
| `host/role/holds.cc` | 11.6 | 9.8 |
| `node/log/writer.cc` | 10.9 | 8.5 |
| `unit/host/holds_test.cc` | 19.6 | 14.9 |

The whole build took 3,000 CPU seconds, where an earlier log shows 4,240 job seconds. That is about 40 s of 32 cores: the
guess that builds were the main cost was wrong. Of the program's 19,933 functions, 19,931 keep their size to the byte, and about
100 are added; its speed was not measured. A unity build of the shipped program was not tried, since it changes inlining
and no build would then compile a file alone. The price is that a forgotten `#include <vector>` shows only in the sanitized build, if there.

**Sanitized units of eight files.** The host's 51 test files were one unit, and take 534 s one by one. The longest unit
now takes 85 s. The old unit's own time, and the CPU that smaller units add, were not measured.

**More shares of long unit programs.** Under the sanitizers a sixteenth of `host_test` took 227 to 325 s, `cleaner_test`
231 s and `admission_test` 174 s. They are now split finer, with `manager_test`. That gain was not measured.

## What two runs under load found

- **A paused QEMU's test froze its host "briefly".** After about 1.25 s the other host took the disk over, rightly, and
  QEMU got an error. Sixty plain runs passed. With a pause added, all 11 runs of 1.25 s or more failed. The test now has one
  host, and passes with pauses of up to 7.5 s.
- **Ports.** A test probed a random run of 24 ports among 4,000, and used it seconds later. With a file's tests side by
  side, each pair would collide once in 85. No collision was seen. Each worker now has ports of its own.
- **The test of Ctrl-C hung** in a suite started with `&`, which ignores SIGINT. It now restores the default.
- **A stopped import lost its temporary disk.** That looked like a fault of the reaper. In fact the shell that had started the
  suite in the background ended just then, and the stopped commands were interrupted. Ending the shell at that moment
  failed 2 runs of 2, and 12 of 12 passed otherwise. So `.ci/run` keeps every test in the foreground.

## What a quiet run found

The promises waited two minutes in vain to detach a disk. Its guest, which had a token, was shut down for the final check while its tunnel was
broken, so it never said goodbye. The host rightly kept the disk for it. A forced detach would have hidden a host that ignores a goodbye,
so the guest now reconnects to close its disk.

In the next run a host whose cache file had been cut to nothing could not get warm after its restart, though 36 repeats then passed. The likely
cause was read from the code: the host had erased a chunk in the cut file, which left it short and all zeros, and a start resized only an empty file or one
that it knew for a cache. A short file of zeros gave the same failure. A start now grows that too.

## The second time: 2,040 s

With 0.9.0 the run took 2,040 s, and had to take under 1,500. It was bound by CPU. Lint took 926 s at idle priority, the promises
waited 360 s for it and the sanitized builds, and the sanitized tests then took 555 s. The figures below are CPU seconds
on a loaded machine, with rivals run side by side.

| Change | Before | After | Measured on |
|---|---|---|---|
| clang-tidy 22, not 19 | About 7,000 | 1,166 | All 125 units. The first figure is from the run above |
| The simulated drive stores a durable write at once, and two byte loops become `memmove` | 51.2 | 45.1 | 2 of 183 shares of the sanitized `host_test` |
| Two frames, not 30, kept for each allocation | 45.1 | 41.5 | The same |
| The sanitized build leaves out what no test runs | 184 units | 158 | Counted, not timed. clang-tidy still reads all |

**clang-tidy 19 matched every check against the system's headers**, and then hid the findings. One check,
`performance-unnecessary-value-param`, was 39% of a unit's user time. Version 22 skips those headers. Both found the same 18 faults planted in a
header, a template, a coroutine, a lambda and a `TEST`. Every old check is on. Of 19 new ones 14 are on too.

**The drive** put each block of a durable write into the tree of unsynced ones, and took it out again. `ranges::copy` from a span
goes byte by byte in libstdc++ 12, with every check of both sanitizers. Seeds 1 to 12 of the simulator keep their traces.

**The order.** The long simulated programs now run at idle priority as soon as they are built, and the promises come last, so
nothing need be paused. Lint has a folder of its own and a second queue, which fills the cores while the sanitized build ends on its longest
units. Those of `host_test` took 164 to 231 s under load, so they now have 12 files, and the program runs in 128 shares. These gains show only in a whole run.

What did not help:

- `malloc_context_size=0` **hides every leak**. With 2 a planted leak is reported.
- `-O2` for the world, the scheduler, buffers and RPC: 42.2 s against 42.3. It was not tried on the rest.
- `allocator_release_to_os_interval_ms=-1`: 42.3 against 41.5, and a quarter more memory. Huge pages for the shadow were within the noise.
- The guess that one needless thing ruled the simulated world was wrong. No function has 6% of two shares of the plain `host_test`. Sanitized, 28% is ASan's
  runtime, 18% the kernel and 6% its fake stacks. A smaller quarantine, or no fake stacks, would find fewer bugs.
- Units for the plain build's tests were not built. Those files take 1,600 of its 5,100 job seconds, so at most 50 s of the run.

A whole run of a5ac5b98 took 1,468 s, though builds and other tests shared the machine for most of it, and its sanitized build had to be mended and resumed.
Two names that clash only in the sanitized build's units had gone unnoticed until then, since nobody had made that build.
