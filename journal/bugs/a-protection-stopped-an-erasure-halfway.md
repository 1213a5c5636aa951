# A protection stopped an erasure halfway

**Found by** a lead from reading, by a model. It was then staged.

**How it showed.** `disk protect` succeeded just after `tenant rm --erase` had looked. The erasure removed the tenant's other snapshots and disks, and then failed.

**Cause.** Closing a tenant barred new disks and clones, and not new protections.

**Fix.** A protection's commit expects its tenant's record, and is refused if that is closed. So it comes before the erasure's last look, or not at all.

**Cost.** One read, for tenants other than `default`.

**Test.** `Lifecycle.AProtectionComesBeforeAllOfAnErasureOrNotAtAll` moves the one across the other.
