# Faults of room that are still open

All were recorded during development, and then shown on real processes by an independent tester, a model. The first two have a test in
`KnownRoomFaults` that is expected to fail.

## A pool that guests have filled cannot rebuild a lost node

Once a node is given up its copies come before guests' data, and `status` warns beforehand. No rebuild can do more: the tester's four nodes were each 79%
full, which is more than three hold. The only fix is to refuse those writes.

**Tried.** Keeping one node's room back in `admission::Room` while all nodes are up. Guests filled simulated pools of 256 MiB, and then a node was killed. One run each:

| Nodes | Kept back | ENOSPC came at | Copies lacking afterwards |
|---|---|---|---|
| 3 | A node's room | 52% | None |
| 3 | That and a sixteenth, since groups move whole | 46% | None |
| 16 | A node's room | 76% | None |
| 16 | That and a sixteenth | 70% | None |

So it works, and was taken out: on small clusters it refuses writes in a half-empty pool, against promise 5. From about eight nodes the cost would be bearable. That
version is not built. It must also keep an absent node's room until the node is given up, and it would refuse writes in a fuller cluster during its upgrade.

**Set aside.** Keeping the room only while a node is absent. Every restart in a well-filled pool would then stop all writes, to save what guests write in 75 s.

## Without a manager, writes stop at a host's part of the pool's room

That may be long before the log fills. Hosts divide the room because none knows what the others take, and letting each use more would acknowledge writes that can
never be destaged. Nothing was built. These were rejected on paper:

| Idea | Why not |
|---|---|
| Go on while the room exceeds the logs' size | Records are packed, so a log can owe hundreds of times its size |
| Each log takes what its own pool can hold | Other hosts still have their parts, so twice the room can be handed out. If they give those up, one small pool stops all its hosts sooner than today |
| Divide the room among the logs, which report what they owe | Sound, but needs every host upgraded, and gives less than today where hosts use their logs unevenly |

The last is the one to build, used only where hosts far outnumber logs.

## With a dead node and no other room, writes wait for the repair delay before ENOSPC

Until then nothing can tell a dead node from one that restarts, and [a restart must give no error](a-nodes-restart-gives-enospc.md). `node remove` ends the wait.
