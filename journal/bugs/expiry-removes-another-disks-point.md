# Expiry removed another disk's point

An independent test of backups, by a model, found it. A restored copy took its original's name and was backed up at the same snapshot. `expire` then removed its only point.

**Cause.** A removal took every record with that name and identity.

**Fix.** Expiry and `rm --removed` remove by record, which includes the disk's id. A point that an operator names still goes under every id.

**Test.** `test_expiry_spares_another_disks_point_of_the_same_name`.
