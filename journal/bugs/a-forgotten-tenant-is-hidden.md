# A tenant that was made again hid the disks that a recovery forgot

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `restore --all` exited 0 without them, a restore by name found no point, and a follower was told to remove the tenant.

**Cause.** A later tenant of its name was taken as proof of its removal.

**Fix.** A tenant with a disk that no notice calls removed has not been removed. Its disks fail by name, and can be restored into another tenant, and its follower goes on.

**Options.** Restoring them into the later tenant would be right if that is the same customer. Nothing says so, and otherwise it is a leak.

**Test.** `test_a_forgotten_disk_is_not_left_out_in_silence_once_its_tenant_is_made_again`.
