# Recorded boots: where the time goes, and what limits them

240 recorded boots on eight cores made a desktop wait 8 s, with a read p99 of 10 ms. They now take 5 to 6 s and 6 to 7 ms.
**The targets of 1.8 s and 2.5 ms are missed**, and so are those for uncached and sequential reads.

Figures are from `bench/storms` and `bench/one-host`, set up as [beside Vitastor](beside-vitastor.md#method), and each is one run. **The other 24 cores were overloaded throughout.**
The guest's kernel then left 1.3 to 2.2 of the eight idle while six or more threads were queued, and equal runs waited 11.5 and 15.1 s. So go by CPU and bytes.

## The limit

The storm is a million requests. Its 865,000 reads have 49 GB, of which 9.7 are distinct on their hosts. With no queues it would peak near 59,000 reads a second,
by a model of one host (264c32a2). Eight cores then have **136 µs for a request**, the client's and the metadata's included.

| The least, in µs a request | | How it was counted |
|---|---|---|
| Checking the bytes, and the host's side of the socket | 14 | 49 KB at the profile's 14 GB/s, and at 0.2 µs a KB in a bare server |
| Unpacking each distinct block once | 6 | 2.4 blocks, at the profile's 2.5 µs |
| One bare exchange of 32 KiB between threads that sleep | 44 to 49 on the server, and 69 to 71 on the client, with its pause | 264c32a2 |

So a read that shares no wake-up has spent 115 µs before it is confirmed. Only queues make it cheaper. And 30 desktops alone on four or eight of these cores, with all their blocks in memory once fetched, wait 1.1 to 1.7 s.
**A wait of 1.8 s for 240 thus needs both no queue and the sharing that only a queue gives.**

## Where the time goes

µs a request, from `perf record`. "Before" is the same build with the changes below switched off.

| | Before | After |
|---|---|---|
| Hosts | 123 | 110 |
| … sending confirmations and other short messages, with the wake-ups that they cause | 16 | 16 |
| … finding a read, and checking its blocks | 15 | 15 |
| … replies to guests, on the loop; the kernel's workers | 12; 3 | 16; 0 |
| … the cipher and LZ4 on the loop; all of the helpers | 12; 8 | 7; 3 |
| … receiving from nodes, and copying into the cache | 10 | 6 |
| … sleeping and waking | 12 | 12 |
| … background threads, mostly first touches of the cache | 1 | 4 |
| Logs, mostly confirming | 27 | 27 |
| Shards | 16 | 9 |
| Pools, and threads for files | 7 | 7 |
| The client | 41 | 41 |
| etcd and the manager | 19 | 18 |

A host's loop runs for 0.37 of the time and is queued for 0.35, about 110 µs at each wake-up. A read needs it twice, two logs and the client, and first waits for the round of confirmation before its own.
The typical read's 0.9 ms and the slowest hundredth's 6 ms were not divided further.

## What changed

| Change | Without | With |
|---|---|---|
| **The cache borrows unused memory.** Hosts of 1 GiB used 440 MiB, and fetched each block about 2.5 times. With the next row | Fetched 14 GB; 1,188 and 1,213 waits for a node; hosts and nodes 107 + 52 and 118 + 55 µs; wait 7.4 and 8.1 s; p99 9.6 and 9.6 ms | 7 GB; 539 and 502; 96 + 45 and 105 + 50; 5.1 and 5.8 s; 6.2 and 6.7 ms |
| **A loop's help ends unless it is still needed**, and copies under 160 KiB get none. One burst had earned help for a whole storm. 30 desktops | Hosts 99 µs | 93 |
| The same: sequential reads, MiB/s and p99 | 1,743 and 1,845; 15 and 14 ms | 1,624 and 1,848; 21 and 17 ms |
| **Rounds of confirmation overlap when logs are far away.** On machines 3.7 ms apart, the median read took 5.5 ms | 1.5 round trips on average | 1.08, by arithmetic. Tested only in the simulator |
| **A flood's first misses after each batch pass the caches by too.** Eight disks' reads | Hosts 34 µs, nodes 23 | 29 and 22 |
| **Shards do not poll.** One uncached read | 104 µs, and 551 on nodes | 131, and 369 |

The second of each pair in the first row ran under the profiler. With logs not polling either, that read took 163 µs and cost nodes 150.

The loan only lengthens the cache's ring, so the policy for boot sets is unchanged. It follows the process's resident size, and not the other shares' counts, since the heap keeps what they have freed.
In the model, size mattered more than policy. A host's guests read 5,795 MiB, of which 1,158 are distinct:

| Fetched, MiB, with a cache of | 240 | 480 | 720 |
|---|---|---|---|
| First in, first out | 2,853 | 1,547 | 1,159 |
| Least recently used, and dropping what all clones have read | 2,372 | 1,209 | 1,191 |
| The best possible | 1,577 | 1,171 | 1,158 |

Rounds overlap by a log's *quickest* answer, since more rounds lengthen a queue and not a distance. On one machine nothing changes.

## What failed

| Tried | Result |
|---|---|
| The caches on huge pages (0d7b22b2) | Checksums and copies were no cheaper. First touches cost 12 µs a request against 4, in stretches of milliseconds, and the wait was 11.5 s against 5.8 |
| Replies by `vmsplice`, in a bare server (264c32a2) | Nothing at 32 KiB, and 7 of 62 µs at 108 KiB. The socket would also keep pages that the cache wants to reuse. io_uring refuses zero copy on a unix socket |
| `MILLPOND_IO=epoll`, in hope of cheaper wake-ups | 128 + 57 µs, in a run with 0.6 cores stolen. No sign of a gain |
| Three or four loops for eight disks, in place of seven | 125,000 to 129,000 reads a second against 123,000 to 128,000, though at 16 to 19 µs against 22 to 24. Writes were not compared, so it stays |

I had expected bytes to be most of a recorded boot's cost. Messages and wake-ups are.

## What stands in the way

| Row | Limit |
|---|---|
| Recorded boots | Wake-ups, as above. With reads unconfirmed, hosts and nodes take 79 + 22 µs, a desktop waits 2.6 s, and the p99 is 5.2 ms. So confirming is still half of the wait |
| Eight disks' reads | fio takes 11 of the 20 µs that 400,000 a second would allow, and hosts and nodes 40. Not confirming gave 109,000 against 82,000. A fetch that carried the confirmation could win part of that, and was not built: shards would have to see their logs' fences |
| One uncached read | It wakes a shard, and fio alone takes 21 to 24 µs |
| Sequential reads | A MiB takes 2.3 to 2.7 ms in all, of which the cipher has 0.5 and fio 0.4. Most of the rest is five copies in the kernel. So eight cores cannot pass 3.4 GiB/s |
| A first morning with many images, on full links | Each host needs its distinct bytes once, and fetching ahead adds to them. Only fetching from other hosts in a storm would help, and that is not built |
