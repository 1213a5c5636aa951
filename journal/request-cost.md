# What a request costs

## The roofline

The floor is a whole storm with nothing but its messages, copies, checksums and device writes. At 900 desktops a request
costs it 42 µs on hosts and 21 on nodes, on a 32-core virtual machine. The aim was 1.25 times that, and the work on this
page did not reach it. At its end, 240 desktops on a machine with twice as much work as cores cost hosts 75 µs and nodes 55,
while the floor, running beside them, had 28 and 18.

Almost none of it is work on data. A request averages 7.6 KB, which takes under a microsecond to copy and checksum. The rest
is being woken, waking others and TCP. A host is woken about 0.6 times for each request, and finds its caches cold.

One 4 KiB request at a time, from `bench/request_cost.py counts`. Copies are those in user space, and the nodes' figures
are their sum. Nothing is shared between requests here, so a storm has fewer wake-ups for each.

| | Copies | From the heap | Frames and buffers | Calls to io_uring | Page faults | Wake-ups | Device operations |
|---|---|---|---|---|---|---|---|
| A write: host | 1 | 4.3 | 5.3 | 5.2 | 1.1 | 2.9 | |
| Two nodes | 4.1 | 10.4 | 19.3 | 9.1 | 0 | 5.1 | 2 durable writes |
| A read that hits: host | 0 | 0 | 4 | 2 | 0 | 1 | |
| A read that misses: host | 2 | 2.4 | 19.3 | 4 | 2 | 2.1 | |
| Node | 1 | 2.2 | 14.4 | 4.3 | 2.5 | 2.4 | 1 read |

The last column is by reading. TLS changes only the copies: see [tls-records.md](tls-records.md). At ee50c2d, by reading, a write
with TLS took 7 copies and 19 allocations on the host, and 4 and 11 on each node. The floor makes 3 copies of a write on the host,
and has the same wake-ups: one for the request and one for each answer. The page faults are caches and tails that are still filling.

## Where a host's time goes

A profile of 300 desktops for 4 s, on a busy machine, with caches that were filling:

| | Share |
|---|---|
| Being woken, and waking others | 19% |
| The rest of the kernel's sending and receiving | 30% |
| First touches of the cache's memory, on a worker | 8% |
| Our code, in some 150 functions of which none has 2% | 29% |
| The C library, mostly `malloc` | 7% |

Our code's share is cache misses and not instructions. `spares::take` is a dozen instructions and has 1.5%, nearly all on its
first load from the memory that it hands out. So taking away a frame or an allocation mostly moves its miss to whoever touches memory next.

## What was tried

Two storms ran side by side on a busy machine, so that they met the same noise. Figures are a host's µs for each request.

| Change | With | Without | Kept |
|---|---|---|---|
| The heap in huge pages (`glibc.malloc.hugetlb=1`) | 71.0; 76.9 | 67.7; 76.0 | no |
| The program's code in huge pages | 68.7; 76.8 | the same | no |
| One kernel timer that stays set across waits (7c771f9) | 77.0; 76.4; 75.1; 74.8 | 77.1; 76.6; 70.3; 71.4 | no |

I expected huge pages to help, since each miss of the TLB walks two page tables here. They did not, and a huge page's first touch
took up to 8 ms, at 3 to 10 µs for each 4 KiB against 2 for small pages.

The timer looked certain. In a small test a wait with a timeout 2 ms away cost 2.5 to 5.6 µs more than one with none, and most of a host's
waits have a hedge's deadline. In a storm nothing was left of that. Probably the timers that ring for nothing cost what the others save.

These were kept for their counts. They landed together, among other changes to the read path, and none was timed alone:

| Change | Removes |
|---|---|
| `Bytes` has one count, in the buffer, and comes from the lists that frames use | A `malloc` for each buffer; two for an aligned one |
| Headers are parsed where they lie | A frame and a buffer for each header, and a frame for each body |
| Small pieces of output are gathered, and one piece goes by `send` | A buffer for each frame's header, and for each record's preamble |
| Timers in a heap whose entries know their places | A search of a B-tree for each wait that ends early |

## A node's weight

Where Linux shares cores out by session or by unit, all of a node's threads together count for as much as a host's one. On
one core, a process alone in its session got 0.46 s of a second, and each of five in another got 0.11. `dev up` gives
each process a session, while the floor's all share one. So when cores are short, the log's thread is the one that waits.

Raising its nice value cannot help, since that counts only within the session. I raised the session's instead, for one second in
three of storms confined to four cores. The machine was busy, and the seconds' p99s ranged from 13 to 81 ms either way, with
medians of 25 to 33. That decides nothing.

## One host flat out in 0.3.0

| Eight disks on one host | In the clear | With TLS to the nodes | The host's cores |
|---|---|---|---|
| 1 MiB reads | 6.8 GiB/s | 5.8 GiB/s | 3.1 to 3.4 |
| Random 64 KiB reads | 8.6 GiB/s | 8.5 GiB/s | 3.5 |
| Random 4 KiB reads | 256,000 a second | 252,000 | 1.3 |

These are single runs of `bench/request_cost.py busy --disks 8 --seconds 2` with 0.3.0, on a 32-core virtual machine with one disk.
The data fits the host's cache, which is cold only at the start of the first row. Large writes are limited by the nodes' drives: see [performance-0.9.md](performance-0.9.md#one-disk-and-one-node).

## Not built

**Unix sockets between processes of one machine.** A TCP send costs about three times a unix one, so this would take about a tenth off
hosts and nodes. But only where everything runs on one machine: it would improve the benchmark, and hardly any real cluster.

**Not waking for a write's first answer.** It would save about one wake-up in five. The host would have to guess which node is slower,
and hedging needs the time of the first answer.
