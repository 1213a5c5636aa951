# A host's memory

The target: a host keeps to its setting. At first only the two caches, the tails' data and destage had
shares, 11/16 in all. [../docs/install.md](../docs/install.md#a-hosts-memory) has the present ones.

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

## Measured in 0.2.0

Resident size of the largest host, from single runs on a busy 32-core virtual machine. `aged` reports
the peak, and the others the largest of three samples.

| Load | Setting | Resident | Command |
|---|---|---|---|
| A new host with no disks | 32 MiB | 24 MiB | `bench/chains.py aged` |
| 30 aged disks with 36 MiB of maps, of which 3 MiB are cached: trims, reads and cleaning | 32 MiB | 46 MiB | the same |
| Over 100 disks under overload, with scanners | 64 MiB | 107 MiB | `bench/overload/run mixed --memory-mib 64` |
| The same | 512 MiB | 386 MiB | `bench/overload/run mixed` |
| The same | 1 GiB | 645 MiB | `bench/overload/run mixed --memory-mib 1024` |
| 1,500 disks under overload | 512 MiB | 226 MiB | `bench/overload/run crowd --log-mib 512` |

Maps larger than the 128 MiB that a setting of 1 GiB gives them have not been measured.

Too little memory costs speed. At 64 MiB in the run above, the pools reached 83% of their cap, and
throttled writes filled their sockets, so reads on the same connections waited behind them.

### Maps and clones

| | Takes | Command |
|---|---|---|
| A scattered 4 KiB block, in a map | 7.4 to 9.4 bytes | `build/bench/chains_map/chains_map` |
| Map pages written | 1.6% to 4.8% of the data | the same |
| The map of 10 GiB written in sequence | under 32 KiB | `build/tests/map_test` |
| An idle clone, with its client | 12.5 KiB, and no thread | `bench/chains.py clones` |
