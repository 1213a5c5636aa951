# A cancelled migration left the disk with its destination

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** After `disk migrate --cancel` and a detach, a host with a credential was refused its own disk, and the other host opened it.

**Cause.** `given_to` was set as the migration began.

**Fix.** It changes in the commit that moves the disk, so none of the ways in which a migration is called off has anything to undo. A host may make that one change of it, from level 8 on.

**Cost.** During an upgrade it is set at the start, as before.

**Tests.** The first two of `test_given.py`, and `AHostCannotGiveItselfADiskForGood`.
