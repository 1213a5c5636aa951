# Live migration

## The problem

QEMU's destination opens the disk and reads it while the source still runs. The source flushes again as
it quits, after the destination has written. Nothing on the wire marks the switchover, and a VM that was
started twice looks the same. A host refused a disk that had a client elsewhere, so migration failed.

## What was chosen

The operator names the destination in the disk's record. A connection there is a *visit*: its reads go
to the owner, and its first write has the owner detach. Only this design was built. These were rejected
on paper:

| Option | Why not |
|---|---|
| Any host may visit, with no command | A VM started twice would take the disk from the one that is running |
| The destination reads the pool and the logs itself | It would have to follow every write and destage to stay fresh. The owner does that already |
| A visitor takes the disk once the owner has no client | That was the first plan. But the owner also has no client while its host restarts, and the running source would then lose its disk to a read |
| A visitor is an ordinary client once its host happens to own the disk | Failover can put the disk there, with the same result. So a visit always calls the owner, even its own host |
| The destination takes over instead of asking for a detach | It waits out a lease. It is still what happens when the owner is silent |

Three details carry the safety:

- The owner's commit, which bars its own host, decides between a move and a cancellation.
- A disk numbers no write once a detach has begun. Before, a detach could rely on having no clients.
- A visitor's write is dropped if its connection broke while the disk was on its way. Nobody waits for a
  visitor, so it could otherwise land after the writes of the next connection.

A visitor is not counted as a client, so a rollback does not wait for it, and ends the migration instead.

## In the simulator

The checker took a session to hold its disk from its opening. One that may be a visit now holds it from
its first acknowledged write, and EPERM is allowed only after a visitor elsewhere has sent a write. The
first 3,000 seeds passed, with 2,577 moves in 1,229 of them and 126,410 forwarded reads.

## The pause

The first write waits for the tail to be destaged. So while a migration is pending, a disk is destaged
whenever its tail reaches 1 MiB. These are the times of that write in ms, as the median of three moves,
in three alternating runs. The machine had about four runnable threads for each core, and the two
builds also differed in unrelated commits.

| Written just before the move | Destaged as usual | Destaged at 1 MiB |
|---|---|---|
| Nothing | 128, 80, 60 | 74, 102, 95 |
| 5,000 scattered blocks | 393, 245, 268 | 77, 99, 75 |
