# A restore hung on a frozen host

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** It was still `running` after 150 s, though its disk had failed over. A manager also took 57 s to stop during a throttled restore.

**Cause.** A silent host was watched for only when it was the worker, and a write to it waited without end.

**Fix.** The host is watched when a manager stands in too. A write that waits looks ten times a second whether it is still wanted.

**Cost.** A thread that is just connecting to a frozen host stays until that thaws or dies.

**Tests.** `test_a_restore_leaves_a_frozen_host`.
