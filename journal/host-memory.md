# A host's memory

The target: a host keeps to its setting. At first only the two caches, the tails' data and destage had
shares, 11/16 in all. [docs/memory.md](../docs/memory.md) has the present ones.

| Resident size | Setting | Before | After |
|---|---|---|---|
| `bench/chains.py aged` | 32 MiB | 77 MiB | 40 MiB |
| `bench/overload/run mixed` | 512 MiB | 604 MiB, and rising | 379 and 386 MiB |
| `bench/overload/run few` | 512 MiB | 562 MiB | 381 and 401 MiB |

I found these by reading the code and changed them together, so I have no figure for each.

- Cleaning orders ran without limit, one for each disk. They now take a permit for what they will hold.
- Destage copied blocks for the cache on worker threads, and reads copied them on the loop. glibc has a
  heap for each thread, and each stays at its largest. The copy is now made on the loop, 64 blocks at a
  time. One heap for all threads would also do, but the loop would wait for a lock that a thread of low
  priority holds; I did not try it.
- A trim took no memory by the count, but its entries take about 100 bytes, and a disk may have 32,768.
- One record of a long write kept the whole request's buffer, and counted as 256 KiB.
- NBD's limits were constants: 192 MiB to borrow, and 4 MiB more for each connection.

I first divided the connections' own memory evenly among them, and dropped that before measuring it.
By arithmetic, 110 connections on a host of 512 MiB would have had 290 KiB each, so a throttled
disk with 1 MiB in flight would have blocked its socket, and its reads, while memory lay unused. Now
each has 2 MiB until the total runs out.
