# A migration of a disk whose log could not be destaged never ended

**Found by** an independent test of full pools and drives, by a model.

**How it showed.** The destination's first write or trim had no answer, and the old owner took the disk over from itself every 6 s.

**Cause.** The owner commits the record as it gives way, then fails to destage. The destination went on to take the disk over, but by the record that it had read before it asked. That commit always lost, and it asked again.

**Fix.** After that answer the destination reads the record again, and claims the disk without asking, so long as the owner's session is the same and the migration is pending. The term is no guide, since each of the destination's reads has the owner open the disk in a new one.

**Cost.** None. The first request still waits until the owner has found that it cannot destage.

**Test.** `tests/unit/host/migration_test.cc`: `EndsThoughTheLogCannotBeDestaged`.
