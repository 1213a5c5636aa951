# Every loop waited a second at its end

**Found by.** Asking why the test that changes the cluster's key took 265 s. It is in 0.8.4 too.

**How it showed.** The guess was a slow command, but only one took over 0.7 s. The logs showed that a node needed 11 to 19 s to exit after
SIGTERM, and a host 1 s. A node's threads ended one a second, each in the timed wait of `~Workers`.

**Cause.** A loop waits up to a second for its blocking threads, so that a hung file cannot keep a process alive. It waits for a count of
ended threads, which no thread ever raised. So each loop that had made one blocking call used up its patience, and leaked what its jobs
owned. A node's loops end one after another, so a machine with more cores was down for longer at each restart.

**Why no test saw it.** The result was right, and tests do not assert speed.

**Fix.** A thread counts itself as it ends. The same test went from 204 s to 16 s, at loads of 40 to 60.

**Rejected.** Ending the loops together, or a shorter patience. Either would have hidden the fault.

**Test.** `Offloading.EndsWithoutUsingUpItsPatienceIfNoJobHangs`. It needs no clock: a job is freed only if the patience was not used up.
