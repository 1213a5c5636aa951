# Writes stopped long before the log was full while the metadata was away

**Found by.** An independent test of the log and destage, by a model.

**How it showed.** With etcd down a disk hung after 32,768 writes, with its log at 13%.

**Cause.** A tail is bounded, at 32,768 writes or 512 MiB, so that a takeover is quick. Only a commit shortens it.

**Fix.** While any of a host's disks has waited 5 s for the metadata, the bound on writes is 16 times as high, and there is none on bytes, since a takeover leaves the data in the logs. That is more than a log of
1 GiB holds of 4 KiB writes. **It is a partial fix.** With larger logs a disk still stops at 524,288 writes, and sooner
if the writes' entries fill their part of the host's [memory](../../docs/install.md#a-hosts-memory). To go further a takeover must read the
headers in pages, and a host must be able to drop its entries.

**Cost.** Writes pause for up to 6 s at the usual bound. When the metadata returns they wait until the tail is back under it, and
a takeover meanwhile reads a longer tail.
With 524,292 records and the host killed, another host served reads 3.2 s after the manager was back, and writes after 23 s.
0.5.0 also stopped at 8 GiB. Without that bound, a simulated host of 1 GiB took 9 GiB in writes of 256 KiB and was killed, and another of its size took the disk over.
A host that has never heard of any placement group never reaches its commit, and keeps the usual bound.

**Test.** `tests/unit/host/long_tails_test.cc`: `WritesPassTheUsualBoundWhileNoManagerAnswers` and `TakesAnyAmountOfLargeWritesWhileTheMetadataIsAway`.

**Still open.** `KnownFaultsOfLargeLogs.SmallWritesGoOnWithoutTheMetadataUntilALogFills` is expected to fail. Its host has 64 MiB,
and stops after about 24,000 writes for want of memory for entries. To pass it must take 600,000, which is past the tail's bound
too.

**Tried, and taken out.** Both remaining bounds were lifted while the metadata was away, on real processes with a host of 256 MiB and scattered zeroings of 4 KiB. The host was then killed and started again.

| Records | The writer's peak | The takeover |
|---|---|---|
| 900,000 | 158 MiB | Read the tail in 1.4 s, and peaked at 264 MiB |
| 1,150,000 | 194 MiB | Had not read it after 25 s. One message holds 1,048,576 headers |

So writes went on, and past a million they were acknowledged and could not be recovered.

**Why it stays.** A read must find the newest logged write of each sector, and only the host indexes those by place. Random
small writes shadow none of each other, so that index grows with the log: at a bare 16 bytes a write, a log of 64 GiB of 4 KiB writes needs 256 MiB, where a host may have 64. Going on would break the
promise about memory, or give a stale read. Dropping overwritten entries would pass this test, which rewrites 64 sectors, and help no random writer. A real fix has the logs
answer reads by place, or the host page its index from them.

A host also stops once it has used its even share of the pool's room. Without a manager it cannot learn what other hosts have taken, and past its share they could together
acknowledge more than the pool can ever hold. The logs know their debt, and could tell it in renewals; that was not built, since a host hears only three of them.

**Tried, and taken out.** A host that had heard no manager for 5 s took the whole room. The find's script passed. But three simulated hosts then acknowledged 65 MiB each, where they had stopped at 22,
and a minute after the manager's return only 84 of those 195 MiB had been destaged. The rest had no place in the pool.
