# One damaged record hid all of a tenant's points

**Found by** an independent test of backups, by a model.

**How it showed.** A bit flipped in the first record of a tenant, and `backup restore` of any other disk found no point.

**Cause.** To choose among tenants of one name it opened one record for each key, and took a failure for no tenant.

**Fix.** If one does not open, it reads them all.

**Test.** `test_a_damaged_record_hides_no_other_disk_of_its_tenant`.
