# A host with several loops

**The problem.** A host was one thread. 240 recorded boots waited 4.6 to 6.7 times as long on one host as on eight, and eight disks
together got 41,000 writes a second.

## Designs that were weighed

Only the last was built. The others were set aside by a model's reasoning, and not by measurement.

| Design | Why not |
|---|---|
| Each loop registers as a host | Managers, attachments, `status` and the deal all take a name to mean one session and one machine |
| A hash of the disk chooses the loop | Thirty quiet desktops would have eight times the renewals and connections, and smaller batches |
| Only the number of disks decides | Eight disks that are opened idle and then run flat out would share a loop |
| A busy disk is detached, and attached on another loop | It waits for a destage and two commits, and stalls if etcd fails between them |
| 32 disks to a loop, and busy ones move in memory | Built: 93d0b1a |

The count spreads desktops before they boot, so a storm needs no move. The price is that 240 idle desktops keep eight loops renewing.

## Choices

- **Attachments did not change.** All that a host knows of one disk is on one loop, and a table of holds keeps it so. A disk moves only
  if its tenure and its connected clients have all the holds. Work that learns a disk's id late begins again on the right loop.
- **A move has nothing that can fail after the disk stops.** The new loop loads the chain and the keys first. The counters that name
  epochs and segments come along, since the term stays.
- **A stuck loop.** Each loop renews its own leases, but further ones do so under names that no manager knows. The first uses the
  host's session only while all others answer it, and else an alias. So a short stall costs sound loops no lease, a long one has the whole
  host failed over, and neither nodes nor managers changed. Failing over only the stuck loop's disks would need a session for each loop in the managers.
- **One cache, under one lock.** Seals are checked outside it, and an insertion takes it for one slab at a time. Clones' misses go
  through the first loop, which has the cache file and joins equal loads. So one thread fetches all of a host's images.
- **Memory.** Tails, requests and the pool's unseen bytes are shared counts. Maps and batches are divided among the loops in use.

## Measured

`bench/large_host.py`, one run each, files in memory, encryption on. The whole cluster and its clients had ten cores of a shared
machine, whose other cores were full. The storm has two images that have booted before.

| | One host | Eight hosts |
|---|---|---|
| 240 recorded boots: median wait for I/O | 0.73 s | 0.63 s |
| p99 of writes; of reads | 2.3 ms; 1.1 | 2.0 ms; 1.0 |
| Hosts' CPU for a request | 49 µs | 67 µs |

Sixteen light disks had a p99 of 2.24 ms alone, and 1.97 beside a flat-out one, from two seconds after it began.

Eight disks at depth 16 got 92,000 writes a second, and the target of 250,000 is **missed**. That was not profiled. Ten cores would allow
40 µs for a write in fio, the host and two nodes together. All loops also use the host's one pair of logs. Sets of their own were not
tried: each pair must be a group, so the managers would have to deal them.

A loop is judged by its own time on a core. With a load of 70 on 32 cores, none got half a core, so the eight disks stayed on two
loops, and made 29,000 writes a second.

## What went wrong

- [A migration's source joined a later tenure](bugs/a-migrations-source-wrote-after-its-disk-changed-loops.md).
- A loop that woke for a takeover, just after a rack had failed, took a second longer than the first loop did, and a drill missed its
  3 s. It had to find out for itself which logs were silent. It now stops waiting for one that the managers call down.

ThreadSanitizer found nothing in `make races`.
