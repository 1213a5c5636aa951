# Read shards

One thread served all of a pool's reads. Under the unordered storm it saturated between 600 and 900 desktops, with two thirds of
the machine idle. Two thirds of its time went on bookkeeping for each 4 KiB block.

## What is divided

| Design | Why not, or why |
|---|---|
| Divide the store by group, a part for each thread | One allocator and one index become many, on one device, and the format depends on the count. An image's hot segment still has one thread |
| Threads that share the catalog under a lock | The simulator runs each thread undisturbed, so it could never find their races |
| **Divide only the reads** | Segments never change. A shard needs nothing from the store but where one lies |

Only the last was built.

A shard is never told that a segment has moved or gone. It does not need to be: a seal names its segment and slot, so an old
location gives either the right bytes or a mismatch, and after a mismatch the shard asks again. One test had to change for
that. It expected a segment that had been read and then erased to be missing, and a shard now serves it from its cache.

One cache serves all drives, and concurrent misses share one load. So a drive that lacks a segment could have answered for a
sibling that has it, and a host takes a verified member's "missing" as proof. A read that only joined a failed load therefore starts again.

## How a host gets there

A port for each shard costs a firewall rule that an upgraded site will not have. Handing accepted connections from one port to
other threads would not, but needs a preamble ahead of TLS and a way to move a socket between loops. Instead no read ever waits for a
shard's connection. It goes to the pool's port, which passes it to the same shard, while the connection is made. Old hosts, first reads and
firewalls all take that one way.

Lists of reads stayed on the pool's port at first. Hosts fetch whole boot sets in that form, so they moved too.

## The roofline

A read that hits needs one look-up and the kernel's one copy into the socket. One that misses adds one device read of its own
length, one checksum, and one copy into the cache. A segment's first miss also asks the store, and reads up to 12 KiB of seals.

`node_bench` at b076ac7, on an idle 32-core virtual machine, without TLS. Medians of three runs, in thousands of reads a second,
and then the microseconds of a shard that each takes. "Bare" is as many threads that only read the file.

| Shards | 4 KiB, cache | Device | Bare | 16 KiB, cache | Device | Bare |
|---|---|---|---|---|---|---|
| 1 | 256, 3.9 | 60, 16.5 | 153 | 149, 6.6 | 37, 27 | 86 |
| 2 | 421, 4.7 | 98, 20 | 164 | 215, 9.2 | 60, 32 | 96 |
| 4 | 694, 5.7 | 114, 31 | 154 | 360, 10.9 | 70, 44 | 82 |
| 8 | 1,416, 5.6 | 75, 47 | 125 | 530, 14.8 | 67, 62 | 80 |

From the cache, 4 KiB reads reach 82%, 68% and 69% of linear, against a target of 85%. Shards share nothing, yet each read
costs more as they are added. At eight the benchmark runs 24 busy threads on 32 virtual cores, so the machine may be the cause, but
nothing here separates it from the code.

One shard's miss should cost a bare read and a hit: 6.5 + 3.9 µs. It costs 16.5. In a profile on a busy machine 29% of the thread was in user space, spread
over ten frames of coroutines with no function above 3%. The rest was the kernel, led by waking clients.

## More shards read the device more slowly

The first default gave three nodes five shards each. Uncached reads through NBD then *fell*, to 62,000 a second, from the 90,500 of three
pool threads in an earlier measurement. The profile showed kernel workers doing reads, and a tenth of the shards' time spinning on one lock. This machine's disk
has one queue, of 256 requests. A read that finds it full is handed to a thread of its own.

32 disks at depth 16 on 8 hosts, for 2 s after a restart. Thousands of reads a second, in three runs:

| Shards of each node | Reads in flight, for each | | p99, ms |
|---|---|---|---|
| 5 | no bound, as at b076ac7 | 66, 61, 57 | 21–24 |
| 5 | 16 | 107, 104, 103 | 21–22 |
| 3 | 42 | 79, 83, 86 | 14–17 |
| 2 | no bound | 111, 110, 108 | 9–10 |
| **2** | **64, as at 6abb0f8** | 116, 111, 101 | 9–10 |
| 2 | 32 | 118, 108, 110 | 12–13 |
| 1 | 128 | 113, 118, 110 | 8–9 |
| fio on the file, 2 threads | 256 | 175, 139, 142 | |
| fio, 15 threads | 34 | 78, 64, 74 | |

So the device itself halves under fifteen threads that overflow it. Either change alone recovers most of the loss. Both were kept: a real node
has many shards on each drive, and needs the bound, and a node that shares its machine with a host should not take half of it.
A bound of 128 for each drive is what keeps one node inside such a queue. Three nodes on one disk still exceed it, which may be why three shards
did worse than two or five.

That is 66 to 80% of the raw device, run by run. The target of 90% is missed. A drive with a queue for each core was not at hand.

## Sequential reads

In three runs at b076ac7 one disk read 1,461, 1,474 and 1,766 MiB/s, where the device gave 1,590, 1,811 and 2,217: 80 to 92%. Export
reached 875 to 1,104 MiB/s, about half of the device, which it both reads and writes.
