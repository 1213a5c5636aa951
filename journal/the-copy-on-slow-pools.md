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
