# Many drives in one node

A node was one log and one pool. A server with ten drives needed ten processes, each with its own table, ports,
cache and unit, or RAID beneath one pool, which writes every byte again and fails as a whole.

## Each drive is a member

| Design | Why not, or why |
|---|---|
| One member, whose pool spans the drives | A failed drive takes some segments of *every* group of the node. Repair, `is_verified` and a takeover's witnesses all reason by boot id, so each would need a second, finer id. The one log is a single point of failure for all ten |
| One member with a pool for each drive, and one log | Destage by reference would then copy between drives, and the log's drive still vouches for all |
| **A member for each drive**, with its own id, boot id, log and pool, in the machine's failure domain | Placement, repair and takeover needed no change. It costs more logs, and so smaller batches in each |

Only the last was built. The first two were ruled out by reading the rules that they would have had to restate.

One thing did need to change, and nothing had failed to show it. `status` allowed for the loss of "any one
node", and counted drives. Two machines with ten drives each would have been `ok`, and an operator who restarts
machines on that word would have stopped all writes. It now counts processes.

## One heartbeat that does not lie

The log's and the pool's threads each used to send their own heartbeats. That was truthful for free, but ten drives would
have made twenty links to every manager. A thread that only sends heartbeats must not vouch for one that is stuck.

- *Threads push reports, and the sender repeats the latest while it is fresh.* `status` waits for a heartbeat that is newer than the
  question, and would then show figures from before it. Not built.
- *The sender asks at each beat, and waits for all.* One stuck thread would silence the other nine drives. Not built.
- **It asks, waits 50 ms, and passes on each answer exactly once.** A late answer goes with the next beat, so a
  thread that is merely busy stays up. One that is stuck is left out, and managers reach the same verdict after the same
  1.5 s as before.

A stuck shard takes all of the process's pools down, since each is read through it.

## Threads outlive drives

The first sketch gave each drive its threads, and joined them when it stopped. A drive is stopped because it has failed, and a
failed drive often hangs: the join would then block the thread that sends the heartbeat. So threads stay, and a log or a
pool is a job that is cancelled on one. A lock that lasts as long as any write in flight keeps the next run off the device.

## A raw device is divided by a label

Partitions would need root and udev at every replacement. Computing the log's size from the device's would break when a
volume grows, or when the rule changes. So a label records it, and the log and the pool each see a file of their own.
An operator erases a device at its ends. The old log and pool still lie between them, and the pool would have been
found whole under a new label, so dividing zeroes the ends of both parts first.

## Reloading, not watching

A node could notice that its file had changed. A file that is half saved would then stop drives, so it waits for SIGHUP.

## A larger `pool_size` or `log_size`

Raising the size in the superblock is one line. But the index lies before the data and cannot grow, and it is sized so that
no fragmentation can exhaust it. A grown pool could refuse writes while it reported room. `status` names the setting instead,
and adding a drive is now the way to grow.

## What the tests found

- The simulator's check of repeatability failed on one seed in 300. A host kept its connections to shards in a hash table,
  whose order decided the order in which they closed.
- Truncating a drive's files was meant to stand for its death, and nothing noticed: the next write simply extends the file. The test now
  shrinks a loop device.
- The tests of drives ran once under ThreadSanitizer, with no report.
