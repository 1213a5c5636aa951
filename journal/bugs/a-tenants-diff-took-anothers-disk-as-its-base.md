# A tenant's diff took another tenant's disk as its base

**Found by** an independent stress test with a checked record, by a model.

**How it showed.** `disk export-diff acme:desk@tue FILE --from mon`, with no `--tenant`, compared with `desk@mon` of the tenant `default`. Every command exited 0, and 256 sectors of the restore held Monday's bytes. With no such namesake it failed.

**Cause.** A file's label names its base without a tenant, so that any tenant can import it. The export looked that text up again.

**Fix.** Both full names are worked out once, and the label is never looked up.

**Not chosen.** Having hosts refuse a base of another tenant. A clone's image may be another's, and a printed name already lets its holder read the base.

**Cost.** None. Files that 0.9.0 made this way cannot be told from good ones, so the changelog says which to make again.

**Test.** `test_a_backup_by_full_name_takes_no_namesake_for_its_base`.
