# One node's restart gave guests ENOSPC in a pool that was 4% full

**Found by.** An independent check of clients' histories, by a model.

**How it showed.** Pools of 2 GiB, 2 GiB and 128 MiB. A large node was stopped as the manual says, and QEMU paused its VM 5 s later.

**Cause.** Three seconds without room became ENOSPC, and nothing asked whether the room was only away.

**Fix.** A write is refused only if there would be no room with the absent nodes back. Otherwise it waits, and `status` says so.
Hosts do not know the repair delay, so the manager ends the wait: once repair gives a node up, views show its pool as full. That
reuses what views already did for a rebuild's room, and needs no new field. A node whose size a new manager has never heard is
awaited too.

**Cost.** With a node that is gone for good, and the others full, ENOSPC comes after the repair delay and not after 3 s. Under a
manager of 0.3.0, such writes wait until the node returns or is removed.

**Test.** `TrueRoom.AWriteWaitsForTheRoomOfANodeThatRestarts`, `TrueRoom.AWriteIsRefusedOnceThatNodeIsGivenUp`, and `RoomTest`.

**Left open at first.** The first version of the second test wrote 15 MiB before any view had shown the node as down. The small pool could
not hold that, so the logs stayed full, and the next write waited there with no ENOSPC. What was admitted before a node stopped can
exceed what the others hold. That has [its own fix](full-logs-leave-writes-unanswered.md).

That test's control showed [another bug](a-pool-with-no-room-passes-for-unheard.md).

**Health.** That wait was first called `unavailable`. `test_a_full_pool_stays_degraded_says_why_and_serves` then failed whenever it looked within the
repair delay. It is `degraded`, as every other lack of room is: disks still serve reads and trims, and the problem says that writes are waiting.
