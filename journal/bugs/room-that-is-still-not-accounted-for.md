# Three faults of room that are still open

All were recorded during development, and then shown on real processes by an independent tester, a model. Each has a test in
`KnownRoomFaults` that is expected to fail. No fix was built for any of them.

**Without a manager, writes stop at a host's part of the pool's room**, which may be long before the log fills. Hosts divide the room
because none knows what the others take. Letting each use more would acknowledge writes that can never be destaged. A fix needs the
nodes to hand out room, with their credits.

**A pool that guests have filled cannot rebuild a lost node.** Once a node is given up its copies come before guests' data, and
`status` warns beforehand. Keeping that room at all times would refuse writes at two thirds of three nodes, against the promise that
ENOSPC means nearly full.

**A disk does not open after a rollback past a snapshot that is stuck in the log.** Its log must be destaged first. It takes a file
system that something else has filled, since guests can no longer do that. Making room there, or removing that snapshot, ends it.
