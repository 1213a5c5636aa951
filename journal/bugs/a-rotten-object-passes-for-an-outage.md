# One rotten object passed for an outage

**Found by** an independent test of the outside services, by a model.

**How it showed.** One bit rotted under a real MinIO. `verify` stopped there and named no point. The next backup exited 0 and did not restore. If the bit was in a record, a site's restore gave no disk.

**Cause.** The code expected a server to hand out rotten bytes. MinIO has checksums, so it answers 503 or breaks the body off, and the client took both for an outage. So it did with the 403 for an archived object.

**Fix.** An object is damaged if its get fails so for all of `retry_for`, another object can then be read, and it fails once more. An archived one is damaged at once. All that handles damage then works as it did.

**Options.** MinIO's own error code would be quicker, but it differs by release, and a cut body has none. A listing alone does not show that gets work.

**Cost.** The first get of such an object takes `retry_for`, and later ones 2 s. An outage of only some of a server's drives may be called damage. That deletes nothing: a suspect is acquitted when it is read again, and at worst a disk gets a full backup.

**Tests.** `test_an_object_that_the_server_cannot_give_is_named_and_stops_nothing_else`, `test_no_backup_builds_on_a_pack_that_the_server_cannot_give` and `test_a_server_that_gives_no_object_has_an_outage`.
