# A last look at the request path

The storms miss their targets, so they were profiled once more, in search of small and safe changes. **None was found, and the code is unchanged.**
The best trial spares a thirtieth of a storm's CPU, and every command would pay for it. Commit 8dfef418 has the trials that needed code.

## Method

Eight cores of an AMD EPYC VM with Linux 7.3, the client's included, and files in memory, [set up as before](lone-requests.md#method). Synthetic storms lasted 8 s. Every byte was right.
**The other 24 cores had a load of 60 to 150**, and other programs strayed onto the eight. Storms of 480, some of them traced, had write p99s of 20 to 160 ms, against 7.7 on a quiet machine.
So go by CPU. Each figure is one run, unless several are listed.

Two ways of comparing lessen the noise. Either every other host has the change, and hosts' CPU is divided by their own requests: with no change the ratio was 0.97.
Or the setting changes each second, and the figure is the geometric mean of eight seconds' p99s.

## Where a request's CPU goes

| µs, from the scheduler's counts | 480 synthetic desktops | Waiting for a core | 240 recorded boots | Waiting for a core |
|---|---|---|---|---|
| Hosts' loops | 63 | 155 | 98 | 94 |
| Logs | 17 | 40 | 31 | 33 |
| Shards | 9 | 23 | 10 | 16 |
| Pools, and threads for files | 11 | 21 | 6 | 6 |
| Hosts' workers | 2 | 19 | 7 | 13 |
| etcd; the manager | 12; 4 | 39; 9 | 18; 5 | 33; 5 |
| The client | 19 | | 44 | |

In the synthetic storm the kernel has 38% of a host, and no function of ours has over 1.3%. Nothing polls in it: one of 60,000 samples was in `sched_yield`. A host takes 0.03 page faults a request.
With logs of 2 GiB, which need no settling so soon, pools and their threads took 5 µs.

**The slowest requests wait for cores.** `millpond slow` gave 58% of slow writes' time to `no CPU`, 28% to a busy thread and 3% to the drive. It gave 85% of slow reads' time to `lease`, which is the wait for the same logs' threads.
In a trace of the scheduler, a woken host waited 0.1 ms in the median and 5 at the p99, and a log 0.1 and 8. During waits of over 2 ms the core went to hosts (47%), logs (16%), the client (11%), pools (7%), and etcd and the manager (6%).
So no one thread holds the others up.

A core of the eight was idle meanwhile. My guess is Linux's `SIS_UTIL`: all 32 cores share a cache, and when those together are over 85% busy, a wake-up no longer looks for an idle one.
That would explain why a loaded machine spoils the p99 of cores that it does not use. It was not tested.

## Why etcd costs so much

I had expected a fault, such as a read for each commit. It is the number of transactions, which the manager's spacing fixes, and so it grows little with the load.

| A second, with 480 desktops | Requests | In transactions |
|---|---|---|
| Commits of destages; of boots' reports; of marks | 212; 128; 27 | 48 |
| Reads at leisure, most before a boot's report | 155 | 25, each on two members |
| Other reads | 10 | 10, likewise |

Three members and the manager take 0.7 of a core for that, and 0.2 with 30 desktops. etcd's own profile is flat too, though it had only 102 samples.
Larger logs, which destage less, left 14.5 µs a request of the usual 15.2 to 15.9. So did images that had booted before, with 14.3. Either kind of commit seems enough to keep the lane full.

## What was tried

| Trial | Result | |
|---|---|---|
| Reads at leisure every 100 ms, not 40 | etcd and the manager: synthetic 13.1 µs against 15.2 to 15.9; recorded 18.6 against 21.4 to 21.8, with the same wait of 6.75 s | 1.5% of all CPU. Every chore that reads at leisure would be slower |
| That, and commits every 80 ms, not 20 | 10.3 µs, or 0.49 of a core | Every command in a storm would wait. A lane for commits that nobody awaits would avoid that, but needs a new field, and a rule for when destage is awaited. **The best next step** |
| etcd on one thread; on two, not four | 13.8; 17.0 µs | A large site needs the threads |
| tcmalloc in hosts; glibc's with larger caches | Ratios of 0.94; 0.95, against 0.97 with no change | The count of a host's memory rests on glibc |
| Slices of 0.1 ms for hosts, logs and shards | Write p99 5.0 ms against 6.2, with 300 desktops. With 400, 13.0 against 9.8 | Nothing |
| `SCHED_BATCH` for pools, etcd and the manager | 4.5 against 6.2, and 8.1 against 9.8. For pools alone 24.4, and for the others alone 24.0, against 26.6 | Perhaps a fifth, but the seconds' ranges overlap. It helps only where roles share cores, and there takeovers would wait for etcd |
| Sleeping without `iowait` | A ratio of 1.03 | No CPU gained. See below |
| A turn's short sends go first, so that confirmations pass replies to guests | Recorded reads took 800 µs in the host against 827, at a ratio of 1.04 | The replies' added delay is not in that figure |
| Two rounds of confirmation at once, however near the logs | A recorded desktop waits 7.4 s, against 6.75, and 6.75 and 7.1 in two other trials | Nothing, [as before](confirming-reads.md#not-chosen) |
| A helper spins for 0.2 ms before it sleeps | One disk: 64,000 and 41,000 writes a second, against 68,000 twice. Hosts 31 and 33 µs against 24.5 | Worse, though waking helpers is a tenth of the loop |
| The map's update in slices a quarter as long | 61,000 and 59,000. The p99 was 6.5 and 6.3 ms, against 5.7 twice | So those slices are not the tail |
| A strained loop's help never lapses | 67,000 and 68,000 | Nothing |

**The loops' sleep counts as `iowait`**, since Linux takes a ring with a standing receive to be waiting for I/O. In a storm the eight cores showed no idle time, and a core of `iowait`.
Linux 6.15 has a flag against that. Debian 12's liburing cannot pass it, so the trial reached into its ring.

## Three suspicions

- **Have one disk's writes become slower?** They were 79,000 a second on one VM, and later 56,000 on another. Nothing points to the code. Here it made 68,000 twice, on a loaded machine, and 53,000 under the profiler.
  What has joined the path since (the ledger of room, disks' history, the watch for jitter) has under 2% of the loop, and the lapse of help costs nothing. The two commits were still not run in turn.
- **One uncached read takes 131 µs, and took 104.** That was [chosen](recorded-boots-and-their-limit.md#what-changed): shards stopped polling, which spared nodes 180 µs a read. It was not measured again.
- **Does the first loop hold up other loops' reads?** `image fetch` had 16 to 23% of slow reads' time on many machines. But by reading, that wait spans the whole fetch, with the network and the node, which the first loop's own reads count under those names.
  So the share says how many slow reads came through another loop, and not what the crossing costs. That was not measured.

## What limits each row

Rows with a link were not measured again.

| Row, and its target | Limit |
|---|---|
| 960 synthetic desktops within 10 ms | CPU. They would leave 85 µs for a request, which takes 137. The floor takes 105, with no cipher, confirmation or metadata. It would need fewer messages by design, and a front end that is no socket |
| 1,800 on 32 cores within 5 ms, at half the CPU | The same. Half the CPU is about [the floor's](three-systems-in-turn.md#the-runs) |
| Recorded boots: a wait of 1.8 s, and a read p99 of 2.5 ms | A boot is 3,850 steps in a row, so each may take 0.47 ms. A confirmed read needs the host, the logs, the host again and the client, and often the round before its own. A host's turn took 0.14 ms after waiting 0.13 for a core, and a log's 0.07 after 0.07. `lease` had 59% of slow reads' time |
| A storm's metadata under a fifth of a core | The number of transactions, as above. The widest spacing left 0.49 |
| One disk: 200,000 writes | The loop, at 0.88 of a core. Over half of it is the kernel's: the client's socket 21%, sending to logs 16%, waking helpers 10%. The map's update has 9%. fio's one thread would stop near 106,000 |
| One disk: 180,000 uncached reads | [fio's thread, and the loop](reading-a-turn-at-a-time.md#what-limits-each-row) |
| Eight disks: 250,000 writes, and 400,000 reads | CPU. Eight cores allow 32 and 20 µs, of which fio takes 11 to 14. Hosts and nodes take [about 70](request-path-measured.md#every-run) and [49](three-systems-in-turn.md#the-runs), since 16 requests make small batches |
| Clones: 170,000 first writes | CPU likewise: 47 µs allowed, and [78](request-path-measured.md#every-run) taken before the client's |
| One write in 70 µs, and one uncached read in 50 | [Wake-ups](recorded-boots-and-their-limit.md#what-stands-in-the-way). Only polling avoids them, at a core for each thread |
| Deep writes' p99 at twice their median | **Not found.** It is 3.5 to 3.7 times here, and neither the map's slices nor the lapse of help explains that |
| Sequential writes: 2.5 GiB/s | The client's socket holds 200 KiB, so fio and the loop seem to take turns: under the profiler they used 0.36 and 0.60 of a core, nearly always on different ones, with 3.7 cores idle. Overlapped, the loop would stop near 1 GiB/s, and [fio at 1.6](streams-and-eight-disks.md#where-the-time-went-before) |
| Sequential reads: 3.5 GiB/s | [Five copies in the kernel, and the cipher](recorded-boots-and-their-limit.md#what-stands-in-the-way) |
