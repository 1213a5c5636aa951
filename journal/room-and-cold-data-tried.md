# The ledger of room and cold data, tried on real processes

By a model that wrote neither. All ran in memory on an overloaded machine, once each unless it says otherwise. The guests knew every block of their disks.
**No byte was wrong or lost, and no room leaked.** "Before" is a build from before both changes.

## The ledger

Four nodes with pools of 384 MiB, four busy disks and a quiet one. Everything was read back after the hosts were killed, and `check` passed.

| Pool | What happened to it | Result |
|---|---|---|
| 64%, with 8 hosts and 200 idle disks; twice | Managers down, a host and a node killed, a node lost, snapshots, clones, resets, imports, takeovers, forced detaches | No ENOSPC. The quiet p99 was 6 and 11 ms, against 1,253 before. With no manager for 12 s, nothing is cleaned and a quiet write waited up to 6 s; 3.8 s before |
| 76% | A node killed, drained, lost and replaced; a reset, takeovers, a forced detach | No ENOSPC |
| 76% | etcd away for 10 s | ENOSPC after 7 s, and after 7 s before: guests had about 20 MiB left |
| 72%, with a tenant of one busy disk and one of three | Managers down, a node killed | No ENOSPC. Each disk got the same, so the first tenant got a quarter. That is a known issue |
| At its limit | A snapshot, a clone, a reset, an import, takeovers, a forced detach, a host killed; all trimmed, and filled again | The import was refused, and the rest worked. The second filling took as many writes as the first. The longest wait with all hosts up was 4.5 s |
| 55% and 66%, on file systems that 0.8.4 had nearly or wholly filled | A rolling upgrade under load, then a reset | No ENOSPC. Health does not return to `ok` while the file systems are full, and did not before |

The run at 66% had logs in sparse files, by mistake. `status` then said that writes were waiting while they went on, as it did before.

### An upgrade filled a shared file system

Four nodes and three members of etcd shared a file system with 400 MiB free, under a light load.

| Upgraded from 0.8.4 to | MiB free after each machine | |
|---|---|---|
| Before | 275, 235, 195, 158 | `ok` |
| The ledger | 216, 106, 0 | No member of etcd had room, and etcd stopped answering |
| **The ledger, leaving the last GiB** | 291, 257, 209, 171 | `ok` |

Each pool took 64 MiB and twice its log's debt, down to the last 16 MiB, and went on growing beside that. A member needs 64 MB to start.
Now only the room for the present debt is taken so far. The price: on a file system that is within a GiB of full, and unless the pool had allocated ahead by then, another file can take the room of the last second or two of writes.

### Long waits near the limit

`bench/well_filled.py --live 80 --kib 512`, which queues 64 MiB:

| | Runs | With ENOSPC | Longest wait |
|---|---|---|---|
| Before | 2 | 0 | 32 and 35 s |
| The ledger | 4 | 2 | 34 to 42 s |
| With a bound of 15 s while the slack is under 12 MiB | 1 | 1 | 15 s |

So the long wait is older than the ledger: it is the queue over the cleaner's speed. In a trace the slack swung between 2 and 11 MiB, and was seldom a sliver for a second.
Any bound on the wait is therefore an ENOSPC for guests that would have been served. The bound is the commit "Try refusing writes that crawl for 15 s near the pool's limit", and was reverted.
The ledger's own bound of 3 s has that cost too. In one of its two runs with ENOSPC the quiet disk was refused three times, and in the other it waited 9 s. With 8 and 16 MiB queued, three runs had neither. It is a known issue.

## Cold data

With `cold_after` of 1 s. Each fault came within 0.2 s of a manager's choosing segments to recompress, so not every one met an order under way.

| | |
|---|---|
| Runs | Four, of 12 minutes in all. Two had a tenant, and one three copies and a `key replace`. Hosts had credentials in three, and the cluster's key in one |
| Faults | 62: kills and pauses of every role, cuts, power cuts, and 12 nodes that came back blank |
| Meanwhile | Clones, flattening, resets, takeovers, warmed images, diffs, and 269 readers of snapshots. 28 backups were restored |
| Read and compared | 14 GiB, beside 356 choices of segments |

Three more runs of 100 s had a random load whose record was judged sector by sector, with replaced keys and damaged cache files too. All data was right.
Two had writes refused as read-only. In the one whose record was kept, a client's goodbye had died with its host, which is a known issue, and the next attachment on that host was therefore a reader.

Not tried: disks with boot lists, erasing a tenant, and real drives.
