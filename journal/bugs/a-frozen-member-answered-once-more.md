# A member of etcd that a test had frozen answered once more

**Found by** the sanitized build on a loaded machine, once: `Store.LeavesAFrozenMemberBeforeItsCallsTimeOut`.

**Cause,** from its log. The read that should have failed succeeded, and the next one found the member silent. `kill` returns before a process with many threads has stopped. It did not recur in 96 runs of the plain build.

**Fix.** The harness waits until the kernel reports the stop. No assertion or limit changed.
