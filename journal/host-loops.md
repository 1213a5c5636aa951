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

## Light disks stay together

In [the first ten-minute storm on many machines](scale-runs.md), one stall of 0.4 s divided a host's 30 desktops for good, since loops came together only below an eighth of a core.
A machine whose hosts had all been divided used 1.3 cores where one whose hosts had mostly not used 0.8. A sixth of all reads crossed to the first loop.
Now light disks move only above four fifths of a core, and two loops join when their sum is under half (fd9ac1de). Further loops then had 0.11 of hosts' 1.08 cores, against 0.30 of 1.11.
On recorded boots it took hosts' CPU from between 128 and 168 µs to 125. One loop has 107 to 116.

`slow` had called those crossings "short waits", 30% of slow reads' time. It now calls them `image fetch`: 22%, with 7% left over.

## What went wrong

- [A migration's source joined a later tenure](bugs/a-migrations-source-wrote-after-its-disk-changed-loops.md).
- A loop that woke for a takeover, just after a rack had failed, took a second longer than the first loop did, and a drill missed its
  3 s. It had to find out for itself which logs were silent. It now stops waiting for one that the managers call down.

ThreadSanitizer found nothing in `make races`.

## Eight disks, profiled

With 32 cores to themselves, eight disks at depth 16 make 67,000 to 78,000 writes a second at 98f57dcc, and 46,000 to 52,000 at 0.6.0. A profile by thread and by fifths of a second, on ten cores, shows two causes.

- **Spreading takes three of the run's four seconds.** A full loop shows one core, however much its disks want. So four disks move at first, and then one about every 0.6 s.
- **Once spread, each write costs twice as much**: 47 µs of the host against 24 to 27, and 39 of the nodes against 25. Sixteen requests make small batches, so most of that is waking and being woken. No thread
  is then over 60% busy. At that cost 250,000 would take 21 cores before the client has any.

Neither was changed. The logs' threads were at 55%, so sets of logs for each loop would not have helped yet.

In a stream of 1 MiB writes at 1,015 MiB/s, a write spends about 3 ms in the host: 0.4 packing, 2.3 in the pool and 0.3 for its pointer. fio sees 15. The rest is the queue before one unix socket.
I had suspected that the window for background writes held streams back too. It never closed.
