# What the one disk allows, and what was left once it was fed well

Drafts A to F, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

## The problem

With each byte written once for each copy, 1,800 desktops still fell seconds behind, and `millpond slow` gave 70 to 90% of a slow write to
the log's write. The floor, with the same bytes on the same disk, had a p99 of 3 to 4 ms. My guess was that large logs fall out of the hypervisor's cache.

All figures are from 32-core virtual machines with one virtio disk. Their hypervisors took from none to 16 cores away.

## The disk

| Trial | Result |
|---|---|
| A block trace | One thread serves the queue in order, and reports when it is empty. A request costs 20 to 27 µs |
| Large writes from small pages; from huge ones | 1,250 MB/s; about 2,000 |
| Writing places that were not written lately | After about 7 GB, 450 to 570 MB/s |
| Storms that go on | 1,200 desktops (530 MB/s) collapsed after 13 s, and 1,800 (790 MB/s) after 9 s. Both products are 7 GB |

So the guess was half right. The floor's logs are 512 MiB each and wrap, so it never meets that limit. Anything that keeps a storm's bytes
must. **On this disk a storm that lasts can have about 1,150 desktops**, whatever the software. Larger storms here are short ones.

## What helped

| Change | Found by | Gain, by itself |
|---|---|---|
| A dev cluster's processes share a session (draft A) | Linux shares cores out by session, so all of a node's threads counted as one host | Not measured apart. It replaced a special priority for the nodes' sessions. Undone, since [the kernel then woke frozen processes](bugs/a-frozen-node-was-woken-by-its-starters-exit.md) |
| Two buffers of 8 MiB in huge pages for each log (draft B) | When batches piled up they fell back to small pages, which slowed the disk just when it was behind | It removed that feedback. The disk's two speeds are above |
| Shards fill idle memory with what is stored (draft C) | 12,000 reads a second shared the logs' queue | Hardly any reads, and the first second's write p99 went from 77 ms to 14. At 1,500 in a quiet minute it made no clear difference |

The write p99 of each second was then, in the quietest runs:

| Desktops | The first second | The others | Reads | The floor's writes |
|---|---|---|---|---|
| 1,200 | 20 | 2.8 to 5 | 1.4 to 2.2 | |
| 1,500 | | 6 to 8 | | |
| 1,800 | 18 | 7 to 11, and one of 16 | 3.5 to 7 | 3.1 |

Other runs of 1,800 had 22 to 90, or collapsed.

## What did not

| Trial | Result |
|---|---|
| 1, 2 or 8 log writes in flight; 1 ms between them | No difference above the noise |
| A thread for syncs; a write and a sync in place of one durable write | The same |
| Fewer reads in flight | The same |
| Priorities, short slices and pinning | The same, in whole runs. A finer measure is in [storm-scheduling.md](storm-scheduling.md) |
| Profile-guided and link-time optimisation | 1.5 to 3% of a host's CPU. Its time goes to misses of data, not of code |
| mimalloc; glibc's heap in huge pages | 8%; 7% of a host's CPU. Not kept: both take a first touch back onto the thread that serves guests ([first-touches.md](first-touches.md)) |
| Committed memory in huge pages (draft D) | 2.7% of a host's CPU, and 2.0 and 2.6% when measured again. Taken out in draft E |
| A thread that makes a busy log's sends (draft F) | A median p99 of 23 ms against 29, within the noise, for 0.8 more cores. Taken out in draft E |

## Where the CPU goes at 1,800

A log's thread is 60 to 90% busy: 27% of that sends answers and wakes hosts, 18% receives, 7% submits writes and 31% is our code.
Hosts take 10 to 12 cores, two fifths of it in the kernel. The allocator, at 7 to 14%, is the only peak in the rest. A host that is kept waiting for a core, and so
works in batches with warm caches, takes 41 µs for a request. One that wakes for each takes 67, and the floor's 40 to 46.
