# Force did not cut off a VM that had migrated and not written

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** Its connection kept the remote seat, so its replacement was refused after three forced attaches.

**Cause.** Nothing closed a visitor's connection until it made a request.

**Fix.** A visit reads the disk's record every second, and ends when its hold no longer stands. A failed read changes
nothing.

**Cost.** One read a second for each disk that is migrating.

**Test.** `tests/unit/host/migration_test.cc`: `ForceCutsOffAnIdleDestination`.
