# The nodes' copy of etcd's history

Written by a model. This is the keeping side; `metadata recover` has its own entry.

## The problem

A backup of etcd that was a minute old left a disk giving EIO, because the cleaner had deleted what the backup named. No schedule of backups
can mend that. Whatever is deleted on the strength of a revision must wait until that revision is somewhere other than etcd.

## Decisions

Only the chosen options were built. The others were ruled out by reading the code.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where changes come from | One open watch of etcd in each manager, over every key, so that revisions are dense and a gap shows | From the committer: one that dies after its commit leaves a hole that only etcd can fill, so the watch is needed anyway |
| Who sends them | Every manager. A node writes each revision once, and compares checksums of repeats | A leader: its failover would stop every commit, and electing it needs etcd |
| Who holds them | The first working node in each of `copies` + 1 domains, by a hash of their ids | A list in etcd: replacing a holder would be a commit, which waits for holders. Exactly `copies`: a lost node would stop takeovers for a whole refill |
| Where on a node | Extents of the pool, zeroed ahead, with one durable write for each batch | Segments: two syncs, at least 5 ms apart and 25 in a storm. The log: its room is the guests' |
| Checkpoints | The node merges its own | From etcd: a full read for each holder every few minutes, and silent damage to etcd would replace the good copy |
| Reads | They wait like commits. One of single keys that exist waits only for their last changes | Reading at the copy's revision: a caller would miss commits that it had been told of |

## While too few nodes answer

To wait without exception is a deadlock, since a node registers by a commit. It would also take `status`, `disk ls` and `node remove` away when they are most needed.
So while fewer than `copies` domains answer, requests go on unless they say `needs_copy`. These do: hosts' commits that put a layer or an owned disk, the commits of
the cleaner and of repair, every read by which a node releases or drops, and a read before the cleaner erases segments or a tenant's key is erased. A command exits with 3, as before.

Commands about nodes and hosts must work with the nodes down, so they do not exit with 3 for that. But after a recovery "too few" also meant nodes that answered and had yet to register,
and a drain that was given then was lost with the next etcd. A repeated drain that found its work done waited for nothing either. So each such command now ends by waiting for the copy,
unless after 0.6 s too few nodes are up or answer for one to be made. Filling nodes before they register would only have shortened that time, and exit 3 for all would break scripts that remove lost nodes.

## Wrong guesses

- All of the cleaner's reads first needed the copy. `check` and `disk ls` read through the cleaner, and `check` hung with the nodes down. Now one wait stands before its only call to erase.
- When two holders died together, commits were refused until the next choice of holders, though other nodes were up. "Too few" is now concluded only after choosing.
- A node that was merging a checkpoint refused a recovered etcd's as busy. A manager's now takes the place of its own.
- Extents of 1/1,024 of a pool failed two tests that fill small pools to their limit. They are now 1/4,096.
- The notes on nodes were to go. They must stay until every machine is upgraded, so the key `history` says which of the two waits is in force. The level cannot: it falls while a manager is absent.

## Measured

`bench/metadata_copy.py`: 3 managers, 3 members and 3 nodes on ten cores of a shared machine, built with -O1, with files in memory. So a sync costs nothing here;
both programs make one durable write on each of three nodes for a batch. Two runs each, at 2,000 commits a second.

| | With notes | With the copy |
|---|---|---|
| p50, ms | 15.5, 14.7 | 13.6, 12.5 |
| p99, ms | 29.2, 28.4 | 26.1, 25.6 |
| p99 of urgent commits, ms | 11.3, 7.9 | 7.3, 5.5 |
| etcd's CPU, s | 24.7, 24.6 | 18.6, 16.9 |
| Managers' memory, MiB | 132, 129 | 189, 188 |

The likely cause of the gain is that each round of notes read the lineage from etcd, and a watch needs no read.

With 12,000 disks and 84,000 snapshots, in one run on busy cores, p50 was 17.2 ms and p99 66.6. The older program was not run at that size, and guests and takeovers were not timed.
With one holder wiped and another down, a command succeeded after 16 s, of which etcd spent 23 s of CPU.

## What it costs

- If the pools of all but one domain stall while their logs work, disks are no longer opened or taken over. Attached ones go on. About twenty tests stalled every
  pool to hold back destage; their stall now spares the copy's writes.
- If two of the three holders are lost together, commits wait for a refill.
- A checkpoint that is cut short keeps its room until the next is whole. In a test that cut the power every 30 ms or so, a copy of 1 MiB came to take 13.
