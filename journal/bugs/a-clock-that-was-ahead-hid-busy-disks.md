# A clock that had been ahead hid a host's busy disks

**Found by** an independent test of the operator's tools, by a model (known issue 150).

**How it showed.** After a host's clock had been ahead, `disk busiest` listed none of its disks until that date.

**Cause.** A host keeps three periods, and dropped the earliest. That was the present one.

**Fix.** It first drops those that lie in its future.

**Test.** `test_a_host_whose_clock_was_ahead_has_its_busy_disks_listed`.
