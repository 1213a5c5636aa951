# A cache by extent, in an arena

## The problem

Two thirds of a node's pool thread went on bookkeeping for each 4 KiB block: a hash table, a B-tree and `malloc`. Hosts
used the same cache. A real boot's mean read is 61 KiB, so a hit was 15 look-ups, 15 counted references and a reply in 15
pieces, and a miss added 15 allocations and 15 copies. [S3-FIFO](block-cache.md) also gave a loop that is larger than the
cache nothing at all, and a boot is such a loop.

## Options for the memory

| Option | |
|---|---|
| 4 KiB frames and a table of frames for each segment | Not built. Frames scatter as the cache ages, so a hit is in pieces again, and each needs a count of its readers |
| One mapping, with a general allocator for extents | Not built. It fragments, and needs a pin for each extent |
| Slabs of 256 KiB, filled in order of arrival | Built |

A slab is one `Bytes`, and a hit is a slice of it. So "is any of it lent?" is the count that `Bytes` has anyway, and
nothing new was needed to serve by reference. A lent slab is passed over when room is made. A client that takes no
replies therefore freezes a few slabs, which go on giving hits, and never makes the cache grow.

The index is a hash table of segments, each with a sorted vector of its extents. A request lies in one segment, so it is one
look-up and one binary search.

Slabs are made and touched by a worker, four at a time and at most 16 MiB ahead. One mapping touched at the start would
have made 60 idle hosts on one machine take their whole settings. If the worker falls behind, the loop makes a slab itself:
turning a block away instead would mean fetching it twice.

## Options for the policy

Evicting whole slabs by age fails on skewed reads, since one hot block keeps 63 dead ones, or dies with them. So a slab is
thinned in place: what stays is moved to its front, and only if that frees a quarter of it.

What may leave follows LIRS. A newcomer goes to a ring of a tenth of the cache. When it leaves that, a small table keeps the
time of its last use. If it comes back, it displaces only what has been idle for twice as long as it was away. In a loop
nothing has been idle for longer than one lap, so the part that got in first stays.

That is not enough for boot sets. Thirty clones that scan one image together come back to each block within seconds, while
the boot set has been idle since the morning. By any rule of recency or frequency the scan is the working set. So the caller
may say that blocks are favoured, and only other favoured blocks displace those.

## Merged misses

The old cache ran each load as a task of its own, owned by all who waited: a shared pointer, a task group, a B-tree node and a
turn of the scheduler for every miss, though few misses are ever shared. Now the load runs in the first caller's frame, and
a promise is made only when a second caller joins. If the first is cancelled, the second starts again.

## First touches

I took the worker's touches to be free, since they hold up no guest. A profile of a synthetic storm of 360 desktops on a
quiet 8-core virtual machine said otherwise: `Slab::Slab` was 36% of all hosts' CPU and 14% of the nodes', at about 15 µs a
page, because the hypervisor had to find each one. That was the whole gap between a host and the floor. The cache is now large
enough to hold a storm, so it grows for as long as the storm lasts, and on a machine that is short of CPU a low priority
does not make work cheaper.

| Option | |
|---|---|
| Huge pages | Not tried. They spare the guest's faults, and the cost here is the hypervisor's |
| Admit a block only at its second read | Not built. Every boot set would be fetched twice |
| Take the whole arena at the start | Built: `commit_memory` |

It is on for services, which have the memory set aside for them. It is off for `dev up`, whose 60 idle hosts would take half the
machine, and `bench size` turns it on with settings that fit the storm.
