# `slow` passed over a host that was down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a host frozen, it said that no request had been slow, and exited 0. The manual says that the host is named, and the status is 1.

**Cause.** It asked only the hosts that `status` called up.

**Fix.** It asks them all.

**Test.** `test_a_host_that_is_down_is_named`.
