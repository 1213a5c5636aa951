# `--tenant` took a host's name for a disk's

**Found by** an independent test of the API, by a model.

**How it showed.** `--tenant acme host allow host0`, and `host revoke`, said that the name was not valid.

**Cause.** `--tenant` knows fields by their names, and gave the host's the tenant's prefix.

**Fix.** Those two requests are exempt. The patterns get the prefix, or they would have meant the disks of `default`.

**Test.** `test_a_host_is_allowed_a_tenants_disks_by_their_local_names`.
