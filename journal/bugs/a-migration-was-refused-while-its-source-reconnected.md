# A migration was refused while its source reconnected

**Found by.** The simulator's seed 247, at b99f7949.

**How it showed.** libvirt's hook on the destination failed with "disk d1 is in use on host0", where the only client was the migration's source.

**Cause.** The source was between two connections, so the destination took the disk to be free, and fetched it. The source came
back first, and that refusal was final.

**Fix.** If a migration is refused, the disk is in use elsewhere and no destination is next, the order begins again.

**Test.** `VmOrders.AMigrationIsNotRefusedWhileItsSourceReconnects`.
