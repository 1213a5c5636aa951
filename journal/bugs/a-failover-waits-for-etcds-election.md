# A failover took 3.6 s if the lost machine had a member of etcd

**Found by.** A model's runs of the failover drill: 4 of 36 took 3.0 to 3.7 s.

**Cause.** A failover begins 1.5 s after the death, and an urgent call to etcd has 2 s. Two things let that call run out.

- With etcd's defaults an election takes 1 to 2 s. A follower that has not yet missed its leader passes a commit on to it, and says nothing when that is lost.
- A machine that has lost its power resets no connection. A manager stayed with its member until some call had timed out, and calls already sent waited out their own time.

**Fix.** Members run with an election timeout of 500 ms. And when a call has taken 200 ms, the manager asks that member for its status, which needs no leader and no sync. If 300 ms more pass, and
the next member then answers first, it turns to that one and fails the calls that wait at the old. Their senders repeat them, as after a timeout.

**Measured.** Three real members on a loaded machine. The leader was killed, and 1.5 s later a commit was sent through a follower until it was answered.

| Election timeout | Answered within 1.6 s of the kill | At 3.6 s |
|---|---|---|
| 1,000 ms | 13 of 18 | 5 |
| 500 ms | 18 of 18 | 0 |

On a whole cluster with three managers, a host and each member in turn were frozen (10 runs) or killed (6) together. The new owner had read the tail after 1.4 to 1.8 s in all 16. With 0.5.0 two
of 16 took 2.5 s and the rest up to 1.7, so those runs did not show the miss itself. The drill was not run again.

**Cost.** Twice as many heartbeats between members. A leader that stalls for half a second may be replaced, where it had a second. A manager that asks
its member's status does so at most five times a second for each slow call, one question at a time.

**Still so.** A split vote needs a second round, which can end after the failover has begun. An etcd that the operator runs needs the [same flags](../../docs/etcd.md#flags).

**Tried.** On paper: sending a slow read to a second member as well. That doubles the reads of an overloaded etcd, and does nothing for commits.

**Test.** `Members.ElectALeaderBeforeAFailoverBegins` and `Store.LeavesAFrozenMemberBeforeItsCallsTimeOut`.
