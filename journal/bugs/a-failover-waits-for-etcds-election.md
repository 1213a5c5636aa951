# A failover takes 3.6 s if the lost machine had etcd's leader

**Found by.** A model's runs of the failover drill: 4 of 36 took 3.0 to 3.7 s.

**Cause.** A failover begins 1.5 s after the death, and an urgent call to etcd has 2 s. Two things let that call run out.

- A machine that has lost its power resets no connection. A manager stayed with its member until some call had timed out, and calls already sent waited out their own time.
- An election takes 1 to 2 s. A follower that has not yet missed its leader passes a commit on to it, and says nothing when that is lost.

**Fix, of the first.** When a call has taken 200 ms, the manager pings that member. If 300 ms more pass, and the next member then answers first, it turns to that one and fails the calls that wait at
the old. Their senders repeat them, as after a timeout. It costs at most five pings a second for each slow call, one at a time.

The ping is a gRPC method that does not exist, which a member refuses without its drive or a leader. It was `Maintenance/Status` at first, on the wrong guess that this needs no sync. An independent
test, by a model, saw a live member left 14 times in 45 s while syncs took 300 ms. With one member at 500 ms, 3 or 4 of 6 commits were given up, and with the new ping none, in three runs each.

**Fix, of the second.** A manager gives up the commits that it has in flight 100 ms after a read has shown it a new term. Their senders repeat them, as after a timeout. With 12,000 disks,
the lost commit had been the one that deals hosts their new logs: it ended 3.7 s after the death, and by then 228 hosts had chosen for themselves. The election still takes its 1 to 2 s.

**A third stall.** A follower that gets a new leader fails the reads that wait. The manager took that for a fault of the follower, and went on to the next member, which could be the dead one.
In 24 elections with a frozen leader, that cost 11 of them 0.25 to 1.1 s. Such a read is now sent to the same member again: `Store.AnElectionSendsNoReadOnToTheDeadLeader`.

**What cannot be mended.** A takeover needs two commits, and etcd makes none without a leader. A split vote adds 1 to 2 s each time, and no consensus has a bound on that.

**Taken out.** An election timeout of 500 ms cured it, and was undone before any release had it. The leader of three real members was killed, and 1.5 s later a commit was sent through a
follower until it was answered. The same independent test then made two members take 750 ms for each sync, and ran commands for 60 s.

| Election timeout | Answered within 1.6 s of the kill | At 3.6 s | Elections with slow syncs | Commands that failed |
|---|---|---|---|---|
| 1,000 ms | 13 of 18 | 5 | 1 in each of three runs | 0 of 99 |
| 500 ms | 18 of 18 | 0 | 35 to 53 | 14 of 33 |

A voter syncs its vote before it answers, and by then the candidate had moved on. Tens of seconds without metadata are worse than a failover that is 0.7 s late.

**Tried.** On paper: sending a slow read to a second member as well. That doubles the reads of an overloaded etcd, and does nothing for commits.

**Test.** `Store.LeavesAFrozenMemberBeforeItsCallsTimeOut`, `Store.StaysWithAMemberWhoseDriveIsSlow` and `Members.ElectALeaderWhileSyncsTakeMostOfASecond`.
The last checks only the timeout with which a member starts. `Store.DoesNotWaitOutACommitThatWentToADeadLeader` freezes a real leader, and replaces a test of that timeout which was expected to fail.
