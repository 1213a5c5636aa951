# Faults of room that are still open

All were recorded during development, and then shown on real processes by an independent tester, a model. The first [has since been fixed](guests-take-the-room-that-a-rebuild-needs.md).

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

So it works, and was taken out: on small clusters it refuses writes in a half-empty pool, against promise 5.

**Tried next,** in `Room::of`, on simulated pools of 128 MiB, one run each. Both were taken out.

| Kept back | Case | Without it | With it |
|---|---|---|---|
| The largest node's room, from eight nodes | Eight nodes are filled, and one is lost | ENOSPC at 78%, and 31 MiB lacking | ENOSPC at 66%, and none lacking |
| What an absent node holds | One of three is lost, and guests go on until they cannot | 34 MiB lacking | 19 MiB lacking |
| The same | One of three stops at 60% | 30 of 30 writes go on | The fifth waits for over 10 s |

The first works, but a pool at 66% is not nearly full, and a fuller cluster would refuse writes from its upgrade on. Pools this small have unusually large margins, so real ones
would lose less. The second stops writes in an ordinary restart, and still does not make the rebuild fit.

## A forced detach leaves the disk with its owner

Records that are not destaged need an owner, who reads and repairs them, and the pool has no room for them. The clients are cut off, the command warns, and any host can then open the disk.
`Wedged.AfterAForcedDetachAnotherHostServesTheDiskThoughItHasAnOwner` shows both, and expects the lack of an owner to fail.

**Tried.** When destage is obstructed, the host gave the disk up and left its epochs in the record, for the next claim to recover. That test then held. It was taken out, since the rest of the system takes
a disk with no owner to have nothing in the logs:

| What went wrong | Test that fails with it |
|---|---|
| A snapshot, which the manager then makes by itself, lacked acknowledged writes | `Wedged.ASnapshotAfterAForcedDetachHasWhatIsStillInTheLog` |
| Five minutes after room had returned, nothing was destaged. Destage is also the only repair that a log has | `Wedged.AfterAForcedDetachTheLogIsDestagedOnceThereIsRoom` |

Both are mended by giving such a disk to a host again, which is today's state. And a manager of 0.5.0 would still make that snapshot during an upgrade.

## Without a manager, writes stop at a host's part of the pool's room

That [has since been fixed](writes-stop-at-a-hosts-part-of-the-room.md).

## With a dead node and no other room, writes wait for the repair delay before ENOSPC

Until then nothing can tell a dead node from one that restarts, and [a restart must give no error](a-nodes-restart-gives-enospc.md). `node remove` ends the wait.
