# The unit harness for etcd hangs while it founds a cluster

**Found by.** Runs of `etcd_test` on a busy machine, about one in 45.

**Cause.** The harness starts all members from one process. A child that is forked for the first holds the others' roll calls open until it has become etcd. If it is kept off
the processor for long enough, the next member finds its port in use and exits, and the harness waits a minute for it. The product starts each member in a process of its own.

**How sure that is.** 360 foundings at the lowest priority, on a machine loaded beyond its cores, did not hang. With a pause of 0.6 s put into one child, 4 of 6 did, each with
`bind: address already in use` in a member's log. So this is a cause, and there is no log to prove that it was the only one.

**Fix.** The harness waits until its child has become etcd. With the same pause, 12 of 12 clusters were founded.
