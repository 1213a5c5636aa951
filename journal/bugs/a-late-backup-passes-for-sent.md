# A returning site's late backup passed for sent

An independent test of backups, by a model, found it. The first site came back, and its schedule ran before it was demoted. `follow --demote` kept no snapshot, and one run after failing back no copy of those writes was left.

**Cause.** The other site had no point yet, so the late point was the newest.

**Fix.** A takeover's notice names the point that it took, which is the newest until the holder has one. Expiry spares it. A number would not do, since sites give the same ones.

**Test.** `test_a_late_backup_of_the_returning_site_counts_as_unsent` and `History.TakesNoLateBackupForSent`.
