# The allocator

Every program but the sanitized ones uses Debian's tcmalloc (gperftools 2.10), in place of glibc's allocator.

## The choice

One storm of 480 synthetic desktops, in which every fourth host had one of these preloaded. The machine was busy, so the shares of a profile say more than the times do.

| | The allocator's share of a host | Page faults a request | |
|---|---|---|---|
| glibc 2.36 | 6.6% | 0.03 | One heap under one lock, or else [each thread keeps its peak](bugs/each-thread-keeps-its-own-peak-of-memory.md) |
| **tcmalloc 2.10** | 4.2% | 0.03 | One heap of pages for all threads, with a cache for each |
| mimalloc 2.0.9 | 4.8% | 0.59 | Pages belong to threads |
| jemalloc 5.3 | 4.6% | 0.42 | Arenas belong to threads |

So a host in a storm gains little: 2.4% of its CPU. Earlier trials with tcmalloc preloaded gained more elsewhere: [a third of the managers' CPU](three-seconds.md) in a failover, and
[a fifth more writes](busy-disks.md) for eight busy disks, whose loops had waited for glibc's lock.

It had been turned down for [first touches](first-touches.md) and for [a host's memory](host-memory.md). tcmalloc's heap ends at the program break as glibc's does, and takes a hook for its growth.
So `os::Heap` still grows it in steps that a worker touches, and now does so for all threads. The other two would have needed a new design.

## What it costs

- Sizes are rounded up by as much as a quarter. A block with its header takes 4.8 KiB, and took 4.2.
- It gives back whole runs of free pages, by default for a share of all that is freed. That took a committed heap's pages away, so `os::Heap` decides when.
- Keys are wiped by their owners before they are freed, so nothing changes there. Of 300 children forked while three threads allocated, none hung.

Eight disks flat out on a host of 512 MiB, by fio, through five mixes of 4 KiB to 1 MiB, in one run each:

| | The peak, MiB | After 8 s of rest | Page faults |
|---|---|---|---|
| glibc | 504 | 504 | 121,000 |
| tcmalloc | 473 | 267 | 187,000 |

After the small requests alone it had reached 392 MiB, against 345. An idle process takes about 4 MiB more.
