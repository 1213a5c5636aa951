# A migrated VM that had not written got a third of its limit, or no reads

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** With 4 MiB/s allowed it read 1.4 MiB/s. With 256 KiB/s its reads hung.

**Cause.** Its host gave each read up after a time and sent it again, and the owner charged for every copy.

**Fix.** A read waits for as long as the disk has the same owner. It then got 121 reads in 30 s, where the limit allows
120.

**Cost.** None.

**Test.** `tests/unit/host/holds_test.cc`: `AMigrationsDestinationPaysOnceForEachReadOfALimitedDisk`.
