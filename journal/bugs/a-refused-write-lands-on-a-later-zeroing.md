# Part of a refused write landed on top of a later zeroing

**Found by.** An independent test of the data path of 0.4.0, by a model.

**How it showed.** In a full pool, a write of 512 KiB got ENOSPC while its first half still lacked its copies. The guest zeroed
the range, which was acknowledged. Then the first half appeared.

**Cause.** Without room, the zeroing of a hole makes no record. It looked only at acknowledged records, and the write had been
answered without waiting for the one that it had numbered.

**Fix.** Such a zeroing first waits for every record that has a number, which also covers those of a broken connection. A write
waits for its own before it reports a refusal.

**Cost.** In a full pool, a small zeroing waits for the writes in flight.

**Test.** `tests/unit/host/late_writes_test.cc`, for the zeroing. The wait before a refusal has no test of its own.

**What else was tried.** The test first left the pool empty and counted on a burst to use up the host's allowance. It passed on
the old code.
