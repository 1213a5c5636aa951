# What the metadata's copy takes from slow pools

With the nodes' copy, the drill `overload-packed` gave 92.7% of what the pools can take, against a target of 93.1%. Before it, twelve seeds had given 94.5% to 97%.

A count showed about 2,100 frames and 12 MB in its 100 s: 1.5% of what its four pools of 2 MiB/s write, and all on the nodes that hold the copy.
Its checkpoint is small, and was written again after every 512 KiB of changes.

| Option | Seeds 1 and 2 |
|---|---|
| As it was | 92.7%, 94.1% |
| **Changes may take a 2,048th of the pool, up to 4 MiB, before a checkpoint** | 93.7%, 94.3% |
| Gather commits for 200 ms | Not built. It would also delay takeovers, which have 0.9 s to spare under overload |

The margin on seed 1 is 0.6 points. Gathering only the commits that are not urgent is what to try next.

## Openings, when every write takes 5 or 10 s

`SlowPools` asks that a disk is attached and opened within four such writes. At 10 s, 38 of 64 seeds missed that. A trace of the commits and of the holders' appends showed three causes:

1. A host's repeated commit first waited for the store's latest revision, and only after 2.7 s for its own, which the nodes had.
2. The commit that follows a slow write came just after the next write had begun, and so waited for two.
3. Each write made its node count as stalled, so hosts dropped their spare log and took it back. Each change of epoch is two more commits, and they stood before the opening.

| Change, each on top of those above | Misses at 5 s | At 10 s |
|---|---|---|
| A repeat waits only for itself, and a holder pauses 0.4 s after a late write | 100 of 100 | 100 of 100 |
| The pause ends by fetching all that is wanted: the feed gave only what it had already | 100 of 100 | 100 of 100 |
| Not kept: a stalled node may be the spare if all have stalled | 1 of 300 | 1 of 300 |
| **In its place, a host keeps its logs while all nodes have stalled, and for 0.6 s before it believes that only some have** | 0 of 600 | 0 of 600 |

So the first changes made it worse by themselves: the lost 2.7 s had mostly let the spare return before the epoch was changed. The last was not measured without them.
The third row failed when heartbeats told of the stalls 0.3 s apart. A node that stalls alone, while its log answers, is now left 0.6 s later.

A client that waits for less than two writes may still never get in, since its leaving and its next opening are commits too. Only a copy on the logs' drives, or writes of the copy that overlap, would end that. Neither was built.
