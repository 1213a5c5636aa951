# What the slowest 1% of a storm waits for

The nodes and the shared runtime were searched for long turns, bursts, hops and needless system calls. That found [one bug](bugs/connections-within-a-machine-stayed-paced.md), and **no change that moves the p99**.

All runs had eight cores of a 32-core VM, files in memory, and synthetic desktops. The other cores had a load of 40 to 150, which keeps Linux from looking for an idle core at a wake-up, and at times other programs took one or two of the eight.
The program was d517da58 unless stated. Settings changed each second within one storm, in a shuffled order. Their figures are geometric means of the seconds' write and read p99, in ms, and a fifth is noise.

## The waits, with 480 desktops

From two seconds of the scheduler's trace, in ms:

| | A run: median; p99 | The wait for a core after waking: median; p99 | Share of its running in runs over 1 ms |
|---|---|---|---|
| Hosts | 0.06; 0.59 | 0.04; 1.5 | 3% |
| Logs | 0.06; 0.60 | 0.02; 1.3 | 1% |
| Shards | 0.06; 0.34 | 0.03; 1.4 | 0% |
| Pools | 0.10; 0.78 | 0.05; 1.8 | 3% |
| The client | 0.04; 0.27 | 0.02; 1.0 | 0% |

- **Long turns are not the cause.** In a profile at 8 kHz, no step of a node's loops lasted over 1.5 ms. A wait of over 3 ms is mostly several short runs of other threads.
  Waits of over 1.5 ms were behind hosts (44%), logs (14%), destage's workers, etcd, pools and the client (6 to 8% each).
- **Nor are bursts.** Between 4 and 15 threads were queued in nearly every 4 ms, 8.5 in the middle, while 1.2 cores were idle. A request passes five or more such queues.
- **The first second is the worst**, usually by two to five times. For its first 0.15 s etcd takes over a core, and for 0.04 s so does the storm's own meter.
- **So the p99 follows the total CPU, steeply.** With logs of 4 GiB it was 3 to 5 ms for 13 s, and about 10 afterwards, when destage had presumably begun. A profiler's samples were often enough to double it.

| µs a request | Hosts | Logs | Pools | Shards | etcd and the manager | The client | Idle |
|---|---|---|---|---|---|---|---|
| 480 desktops | 65 | 22 | 10 | 8 | 12 | 21 | 30 |
| 690 | 57 | 12 | 10 | 7 | 10 | 13 | 5 |
| 480, once kernels confirm reads (82c71333) | 62 | 14 | 11 | 7 | 12 | 22 | 41 |

The largest part is messages. A request made 2.35 TCP sends, nearly half of them to confirm reads, and sending and receiving were 45% of hosts, logs and shards together. At 82c71333 they are 35%.
A third of a pool's thread is its file's first writes, in which the kernel allocates memory. The rest is flat.

## What was tried

| Trial | Desktops | With it | Without | |
|---|---|---|---|---|
| No write is hedged before 100 ms (bcb4abf0) | 480 | 9.3/8.6; 8.2/7.6 | 9.3/9.0; 11/10 | See below |
| | 600 | 20/18 | 23/22 | |
| The same, with 200 ms | 690 | 23/21 | 26/25 | |
| Logs at nice −5 | 690 | 47/48 | 31/30 | Their batches shrink, and they take 16 µs in place of 12 |
| Pools, files' threads and destage's workers at idle priority | 480 | 6.5/6.5 | 6.9/6.7 | |
| The same as batch threads at nice 10 | 480 | 8.0/7.4 | 6.9/6.7 | |
| Slices of 0.1 ms for hosts and nodes; for everything | 480 | 7.2/7.3; 11/11 | 7.7/7.6 | |
| Hosts, logs, shards and the client as batch threads | 420 | 9.6/9.5 | 4.8/4.5 | |
| The storm's meter at idle priority | 420 | 4.7/4.6 | 4.8/4.5 | It is not the tail |

**A budget for jitter's hedges was not built.** Hedging nothing bounds what it could gain, at about a tenth, with no CPU saved that could be seen. And with 690 desktops only 68 of one host's 1,067 hedges were for jitter.
840 desktops were not tried, since 690 filled these cores. On stalling links those hedges [cut the p99 several times over](jitter.md#the-result).

**A log's index** (87aa85fe) found disks by hash, looked for marks from a disk's last record backwards, and let the round of asking owners rest longer. With 690 desktops those parts were 9.0% of the log's thread, against 9.5%.
Their time is misses of the cache, on the way through a disk, its epoch and a leaf. A flat array for each epoch might spare 4% of that thread, which is 0.5 µs a request. It was not built.

## On a drive

With 240 desktops the logs made 5,040 writes a second, and the kernel 5,190 flushes. None of the logs' writes fell back to a thread.
It also wrote an inode 765 times within those syncs: this ext4 has no journal, and then a sync writes an inode whose time has changed. Slow writes gave 69% of their time to the drive.

## What stands in the way

Eight cores are 80 to 85% busy at 480 desktops, and each has a queue of its own. Going by those first seconds, my guess is that a p99 under 4 ms needs about a sixth less CPU in all. Nodes have a quarter of it, spread thin. That leaves fewer messages, and less work in the background.
