# A schedule set a standby back during a trial recovery

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Within a minute of `metadata recover --from`, a schedule backed up the old contents, and the second site followed.

**Cause.** Of what changes the bucket unasked, only expiry waited for `resume-deletion`.

**Fix.** A schedule's backups wait too, and `status` says so. Its snapshots go on, and `backup create` still works.

**Test.** `test_no_schedule_sets_a_standby_back_while_deletion_is_stopped`.
