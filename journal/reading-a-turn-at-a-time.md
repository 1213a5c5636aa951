# Reading a turn at a time

## The problem

One disk's uncached reads kept its loop full, and each paid for a dozen coroutines, a call, a hedging timer and a copy into two caches.
A profile of 240 recorded boots was flat. A request cost hosts 152 µs, with the profiler running:

| Where | Share of hosts' CPU |
|---|---|
| The loops' system calls: TCP sends 15, replies to guests 10, receives 6, sleeps 5 | 39% |
| Unpacking and checking fetched blocks, on workers: the cipher 6, LZ4 5 | 12% |
| Finding a read: maps 3, the cache and its checksums 3, boot sets 2 | 9% |
| Coroutines of confirmations, without their sends | 5% |
| The heap | 5% |
| Copying fetched blocks into the cache | 3% |

Hosts fetched 26% of what desktops read. Hardly any work ran on a second loop.

## What changed

- `ReadQueue` takes a read that nothing holds back, if the maps in memory locate it and neither the tail nor a patch has any of it.
  A `Gathering` holds its blocks, and claims those that loads will bring. Tasks and gatherings join each other's loads.
- The short misses of one turn share a request to each shard, of 16 blocks at most. So they stay on the lane of small reads, whose answers
  earn the budget for hedges and show a slow node. Each goes to its first choice, so that one node caches it.
  The message is the one that 0.8.4 has for one read's extents.
- Such a fetch is tried once, and waits for no key. It belongs to no read, so it must end by itself. What it does not bring is read in a task.
- A shard reads its own steps directly. It used to post each to its own mailbox.
- A connection that awaits eight misses is a flood. Its own blocks enter a full cache, on the host and on the node, only at their second read.
  An image's blocks always enter.
- A calm loop unpacks up to 64 blocks itself, and not 23, which saves two wake-ups.
- A client that reads one block at a time is polled for, by the host and by the shards that it asks.

## What it gained

`bench/one-host`, on eight cores of an EPYC VM with files in memory. **The other 24 cores were overloaded throughout, and each figure is one run.**
Figures within a quarter of each other are level. CPU is µs a request: fio + host + nodes.

| Thousand reads a second | Before, two runs | This change alone | With [cheap confirmations](../docs/dev/formats/rpc.md#confirmations), and files in memory read on the loop |
|---|---|---|---|
| Uncached, depth 128 | 48, 42; 9+21+50 | 55; 9+16+48, under the profiler | 87; 9+14+16 |
| Eight disks | 42; 13+20+45 | 45; 13+16+44 | 69, 77; 13+24+25 |
| One uncached read, median µs | 334 | 322 | 183 |
| One cached read, median µs | 181 | | 67 |
| Cached, depth 128 | 114; 9+10+5 | | 112; 8+12+6 |
| Sequential, MiB/s | | 1,400, under the profiler | |

Alone it takes a quarter off the host's CPU, and gains little speed: shards spent half their time handing reads of tmpfs to threads.
The parts of this change were not timed one by one.

`recorded:120:--speed=8` went from a wait of 10.5 s and a read p99 of 12 ms to 8.3 s and 9.5 ms, with all the changes of the last column.
Hosts' CPU was level, at 131 and 128 µs, and nodes' fell from 78 to 64. But that build also sent 0.86 bytes for each written byte against 0.58, and
fetched a fifth more bytes in as many requests. It was the first to skip compressing blocks that look random, which is the likely cause.

## What limits each row

No row reached its target here.

| Row | Limit |
|---|---|
| Depth 128, cached or not | fio's one thread takes 8 to 9 µs a request, so it stops near 115,000. Uncached, the host's loop is full too |
| Eight disks | Wake-ups, which are a fifth of hosts' and nodes' CPU. At depth 16 a turn has few reads to share a request. In a run of 2 s, two loops did most of the work |
| One read | Wake-ups. Seven threads would poll, and they stop when another wants the core |
| Sequential | The cipher is 37% of the host's CPU, and the kernel's copies 17%. At 2.8 ms of CPU a MiB in all, eight cores cannot pass 2.8 GiB/s |
| The recorded storm | System calls and unpacking are half of hosts' CPU, and a third of the old cost would not cover them. A calm host has one read in a turn, so nothing is shared |

## Wrong guesses, and what was not tried

- I expected cache hits at depth to get cheaper. They did not: the host answers in smaller turns, and each has its own confirmation and reply.
  That is a guess, from the CPU of the nodes rising too.
- The first test of allocations counted one round. The simulated processes share the count, and a heartbeat added 250 to its 700.
- Not tried: unpacking straight into the cache, which would save a copy and a large buffer; and submitting a shard's reads of the drive without a task for each.
