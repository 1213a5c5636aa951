# A long read got EIO when destage or the cleaner kept overtaking it

**Found by.** Two independent tests, of the log and of the pool, by a model.

**How it showed.** With no fault, up to 6% of the reads of 32 MiB failed on a disk that was behind with its destage, and up to
half while the cleaner compacted it.

**Cause.** A read gave up after ten stale views, taking that for one address that stays stale. But each try met another record
that had been destaged, or another segment that had been moved, and began again from nothing.

**Fix.** Only misses of the same segment count. A record that has been destaged counts for nothing, and reloads no metadata. So
that the read also ends, one that has been overtaken goes on in pieces of 256 KiB, each with its own view.

**Cost.** Such a read is no longer of one instant, as was already so when memory was scarce. A range with many segments that are
really gone takes longer to fail.

**Test.** `tests/unit/disk/fresh_view_test.cc`, and `tests/unit/host/long_tails_test.cc`:
`ALongReadThatDestageKeepsOvertakingGetsItsData`.

**What else was tried.** The staged test first slowed the logs' reads, and passed on the old code, since destage reads them too.
It takes a narrow link to the host. Keeping one instant by reading again only what had changed was thought through: it needs a
record of writes that have already left the tail.
