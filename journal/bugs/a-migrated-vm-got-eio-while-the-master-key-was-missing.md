# A migrated VM got EIO while the master key was missing

**Found by.** An independent test of the core by a record of its clients, by a model.

**How it showed.** The VM had not yet written on its destination, no manager had the key, and its source's host restarted. Its next read failed.

**Cause.** The owner's failure to open the disk was passed to the guest as the failure of a read.

**Fix.** The destination waits while the owner lacks a key or room. It is done on that side, so that it holds with an owner of 0.9.0 too.

**Cost.** None known.

**Tests.** `test_a_destinations_read_waits_while_the_owner_lacks_the_key`.
