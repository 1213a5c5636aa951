# A limit on tasks aborted hosts and nodes

**Found by** an independent test of the operator's tools, by a model. It was on record as a limit.

**How it showed.** At the user's limit, a guest's write of 3 MiB aborted its host, and then the host that took the disk over.

**Cause.** Worker threads start when first needed. If the first could not, an exception went up that nobody caught.

**Fix.** The job then runs on the loop's own thread. The next tries for a worker again.

**Test.** `Offloading.GoesOnWhenNoThreadCanStart`.

**Rejected.** Starting a worker of each kind with each loop: most are never needed, and they would bring the limit nearer.
