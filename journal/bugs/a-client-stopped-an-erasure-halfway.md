# A client stopped an erasure halfway

**Found by** an independent test of erasures, by a model. It is open, as known issue 171.

**How it showed.** A client opened a disk 10 to 40 ms after `tenant rm --erase` had started. The command removed the tenant's snapshots and other disks, and exited 3 at that one. Nothing went that it had not been told to remove.

**Cause.** It looks for clients once, and closing a tenant bars no opening.

**Not tried.** To refuse `disk attach` in a closed tenant would leave the names that were printed before, which hosts open by themselves. So hosts must heed the tenant's record, and that is a read in every opening.

**Test.** None yet. On real processes, with 100 clones in the tenant, it showed in two of seven tries, which is too unsteady for a test. Three stagings in the simulated world did not show it.
