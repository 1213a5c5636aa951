# Guests could take the room that a rebuild needs

**Found by.** The developers, and then an independent tester, a model, on four real nodes that were each 79% full.

**How it showed.** A node was lost, and its copies were never rebuilt. The next fault would have lost data.

**Cause.** Room was set aside only once a rebuild began. [Keeping it back had been tried](room-that-is-still-not-accounted-for.md), and taken out for two reasons: writes were refused in a pool
that looked half empty, and a fuller cluster would have refused them from its upgrade on.

**Fix.** The cluster's record has a limit: what the other machines could hold if the worst one were lost. Views carry it, with the size of one copy of all groups, and guests get no more than the
difference. Destage, the cleaner, repair and third copies are not held to it. `status` leaves the room out of the capacity, so a pool that refuses writes shows as nearly full.

A manager makes the limit follow the nodes, and lowers it only if guests keep a fifth. That one rule covers an upgrade, a drain and a loss.
It did not cover a tiny third machine beside two large and empty ones: an independent test, by a model, saw the capacity fall from 991 to 123 MiB. So the limit is also waived if it would keep back over two thirds.

| Rejected | Why |
|---|---|
| Computing the limit from each view | It would move when a node restarts, and a manager that starts during an absence does not know that node's size |
| Exempting a pool merely for being over the line | Deleting data would then bring ENOSPC on |
| Counting from the pools' capacities | Built first. A capacity follows its file system's free space, so one file system that filled up lowered the limit for all, and `TrueRoom` failed. Pools now report their sizes too |

**Cost.** One machine's room: a third of three equal machines. While no manager answers, each host's part of the room is smaller by as much. `keep_rebuild_room = false` gives it back.

**What is left.** A pool that was too full for the limit has none, or its older and higher one, until it has room. `status` warns of that. Pools that their file systems cannot hold are not protected.

**Test.** `KeptRoom` fills four shapes of cluster and kills the fullest machine. `KeptRoomOfThree` has an absent node, a fuller pool, a new node and a short file system.
