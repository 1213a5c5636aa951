# Where the time goes, at full size

## The questions

Written before the runs. On one machine a round trip takes 50 µs, so it cannot say:

1. What 9,000 recorded boots wait for when a round trip takes milliseconds. They have never been run at this size.
2. Whether the synthetic storm's tail at 350,000 writes a second is the network's, the hosts' or the nodes'.
3. Whether the recovery from a lost rack, with a quarter of the hosts, fills real links and drives.

## Method

Both storms ran once, at 1ef32688, with `bench/site/drive`. `bench/site/phases` and `bench/site/summary` gave the figures.
There were 12,000 disks on 400 hosts, 9,000 of them booting from 30 new images, with TLS and confirmed reads.
Each of 48 drives, each four hosts and each of three managers had a virtual machine of 6 cores, 151 in all. None was left out for being slow.

The network is a tunnel that runs on those cores. Its round trip was rated at 2 ms when idle. The *probe* is a bare TCP round trip through it during the storm.
The hypervisor took a sixth of the mean machine's cores, and over half of the worst's. **So this is a much worse network than a real site's, and the tails are a hard case.**

```sh
site="--domains 4 --desktops 9000 --idle 3000 --log-size 2G --pool-size 20G --host-memory 2G"
bench/site/drive ... $site --seconds 210 --host-cache 4G -- --workload recorded --images 30 --held-out
bench/site/drive ... $site --seconds 150 --kill HOST... --kill-at 90 -- --compressible --images 30
```

The recorded desktops all start within 70 s, which is over eight times the brief's rate. The synthetic storm has the brief's rate, but for 150 s and not 600.
In its 89th second 12 storage machines and one manager's were cut off for good. A second later 100 hosts with 3,000 desktops were killed, two on every other machine.

Three machines had not reported when the recorded run was stopped, and two when the synthetic one was. They count as the last below, and are missing from the latencies.
Those that reported read 4.8 TB in the storms and 1.0 TB afterwards. No byte was wrong, and no request failed.

## The table

| | Recorded boots | Synthetic storm |
|---|---|---|
| **Took** | A desktop waits 66 s for I/O until it is up; the slowest 1% wait 161 s | Before the fault, a write takes 10.1 ms; the slowest 1% take 340 ms |
| **The limit** | 7.7 s on the idle network; 39 s at the probe's median | 2.6 ms on the idle network; 7.5 ms at the probe's median, and 91 at its p99 |
| How that was counted | A boot is 3,850 steps in a row, and each needs a round trip: to confirm, fetch or write | One round trip, and a bare durable write of 0.6 ms |
| Over the limit, idle; loaded | 8.5 times; 1.7 | Typical: 3.9; 1.3. Slowest 1%, loaded: 3.7 |
| Reads: typical; slowest 1%, ms | 13.6; 74 | Before the fault 11.1; 279. Over the whole run, desktops that kept their host: 14; 2,490 |
| Writes: the same | 10.5; 99 | 10.1; 340. And 12; 2,556 |
| The probe: the same | 10.2; 118 | 6.9; 91. And 8.2; 132 |
| **Phases**: half of the machines; 90%; the last, s | | |
| Making images, cloning and attaching | 25; 26; 27 | 13; 15; 15 |
| A machine's slowest desktop is up, from its own start | 123; 174; 228 or more | |
| The last request is answered | 313; 394; over 518. With storage that takes no time, 210 | 150; 151; 160 |
| The longest wait on a machine that lost hosts | | 9.0; 15; 29 |
| The longest wait of a desktop that kept its host | 0.9; 1.7; 2.7 | 2.5; 7.4; 30 |
| Reading back | 13; 20; 33 | 62; 79; over 110 |
| **Hosts' cores**, %: Millpond; the client; sending; stolen; idle | 15; 6; 15; 18; 47 | 16; 5; 14; 15; 50 |
| **Nodes' cores**: Millpond; sending; stolen; idle | 13; 22; 21; 43 | 14; 23; 17; 45 |
| Nodes' drives were busy, % of the time | 34 | 46 |
| **Managers' cores**: Millpond and etcd; sending; stolen; idle | 17; 12; 12; 60 | 17; 10; 11; 62 |
| **Slow reads waited for**, % | The network 68, short steps 7, confirming 6, nodes' threads and cores 9, drives 1 | The network 41, a host's first loop 21, confirming 7, nodes' threads and cores 9, drives 4 |
| **Slow writes waited for** | The drive's write 37, the network 35, nodes' threads and cores 18, earlier writes 3 | The drive's write 44, the network 21, nodes' threads and cores 25, earlier writes 2 |

"Sending" is all busy time outside the benchmark's processes, which is mostly the tunnel. Cores were sampled for the first 210 s of the recorded storm, and all of the synthetic one.
The waits are `millpond slow`'s, which keeps each host's slowest read and write of every half second.

## Why the last were last

- **Recorded: slower machines, and then waiting.** The three that had not reported lost 3.5 to 3.8 of their 6 cores to the hypervisor, and the next lost 3.2. But two of the six after them lost under half a core, and were idle as much as any. Why those were late is not known.
- **Synthetic, before the fault: waiting for slow nodes.** Six storage machines lost 2.2 to 3.3 cores. Machines' write p99s ran from 22 ms to 14 s, with a median of 94.
  The two worst lost 1.7 and 2.2 cores. A desktop has 16 requests in flight at most, so one that asks for 340 a second falls behind for good once they average 47 ms. `slow` then showed none over 1 s, while clients saw 17 s: the rest was queueing before the host.
- **Synthetic, after it: the fault.** The machine with the worst p99 lost no host, and little to the hypervisor.
- **The lost desktops moved twice.** The failover began 1.4 s after the kill, and put each on any host. The benchmark cannot follow a disk to another machine, so it attached it again nearby.

## What follows

Machines mostly waited: no kind had Millpond on more than a sixth of its cores. So on such a network less CPU a request gains little, and these matter:

1. A boot's steps are in a row, so each fetch that is not made ahead, and each confirmation that takes over one round trip, counts 3,850 times. Read-ahead fetched a tenth of what was needed.
2. The slowest 1% of writes take 3.7 times the probe's, though any two of three logs would do. A disk's writes are answered in order, so one late answer holds up the rest.
3. Hosts that spread their disks over loops still fetch images' blocks through the first.
4. Hosts needed 2.75 of the 4.05 TB at least once, so nodes sent 203 MB/s each, near what the tunnel carries. Only fetching from other hosts would cut that. Cache files fill when a host is quiet, so they held only 45 of 1,280 GB.

## Again, after the changes

The question, written before the run: overlapping confirmations, hedging under jitter, the fair queue and the quicker takeover were judged in the simulator or on one machine.
Do they shorten the tails on this network, and does any of them feed itself when real links and drives are full?

One of them did. The synthetic storm ran at a2dfe248, and then both storms at 30ff0b19 with [short queues](fair-queues.md) switched off, which 3859daf7 made the default.
These three runs had other machines than the first two, with half as much stolen and a slower median round trip. **So only the two middle columns compare like with like.** All 100 machines reported, and no byte was wrong.

| | Synthetic: before | With short queues | Without | Recorded: before | After |
|---|---|---|---|---|---|
| The probe: typical; slowest 1%, ms. Synthetic: before the fault | 6.9; 91 | 11.2; 75 | 9.7; 71 | 10.2; 118 | 11.6; 49 |
| Writes: the same | 10.1; 340 | 13.6; **15,860** | 11.6; 369 | 10.5; 99 | 12.4; 47 |
| Reads: the same | 11.1; 279 | 11.3; **15,598** | 9.5; 365 | 13.6; 74 | 12.3; 42 |
| The median machine's write p99, likewise | 94 | 96 | 43 | 87 | 44 |
| The typical write over its limit, which is the probe and 0.6 ms | 1.3 | 1.1 | 1.1 | 1.0 | 1.0 |
| Write p99 of desktops that kept their host, over the whole run | 2,556 | 10,617 | 328 | | |
| A desktop's wait until it is up: typical; slowest 1%, s | | | | 66; 161 | 51; 122 |
| Its limit, of 3,850 times the probe's median | | | | 39 | 45 |
| The last answer: half of the machines; 90%; the last, s | 150; 151; 160 | 150; 150; 160 | 150; 150; 153 | 313; 394; over 518 | 264; 293; 325 |
| The longest wait on a machine that lost hosts, likewise | 9.0; 15; 29 | 17; 19; 67 | 9.1; 9.8; 22 | | |
| The longest wait of a desktop that kept its host, likewise | 2.5; 7.4; 30 | 1.8; 16; 69 | 0.7; 1.5; 13 | 0.9; 1.7; 2.7 | 0.1; 0.4; 1.3 |
| Hosts' cores, %: Millpond; the client; sending; stolen; idle | 16; 5; 14; 15; 50 | 17; 6; 16; 9; 52 | 18; 6; 16; 10; 50 | 15; 6; 15; 18; 47 | 19; 7; 19; 8; 46 |
| Nodes' cores: Millpond; sending; stolen; idle | 14; 23; 17; 45 | 15; 27; 9; 48 | 15; 28; 8; 49 | 13; 22; 21; 43 | 15; 30; 6; 48 |
| Nodes' drives were busy, % | 46 | 45 | 44 | 34 | 30 |
| Slow reads' wait for the network; confirming; the first loop, % | 41; 7; 21 | 54; 9; 19 | 57; 10; 16 | 68; 6; 2 | 80; 5; 0 |
| Slow writes' wait for the drive; the network | 44; 21 | 47; 31 | 47; 33 | 37; 35 | 38; 49 |

### Short queues starved hosts

With no fault, a tenth of the machines had a write p99 of 16 s or more, most of them on sound cores. Their hosts had counted up to 46,000 `admission.waited_in_fair_queue`, for one `fair_queue_engaged`.
One stall engaged the queue, which then steered for 3 ms of delay on a network that has 10 of its own. Its guard against that compares speeds since it was engaged, and so probably never saw the true one. The drills had no traffic but ours.

| Option | |
|---|---|
| Compare with the speed from before it engaged | Not built. The worst hosts were engaged from the storm's first second |
| Open the window now and then, and see whether the speed rises | Not built. It also rises for one host among many on a link that is truly full |
| Engage only after seconds of queue | [Tried before](fair-queues.md#where-the-short-queue-is-not-used): hosts began at different times, and starved each other |
| **Off unless asked for** | Chosen. A light disk's 20 ms is then missed by default. No test has foreign traffic yet |

Tenants' fair queues steer the same way, for 15 ms over the quickest answer. They are on wherever there are tenants, and had not run on these machines. [They collapsed too, and were mended](whose-queue.md).

### What stands in the way now

- **Recorded boots are within 1.13 times their limit on this network,** from 1.7. The limit itself is the round trip that confirms or fetches each of 3,850 steps. The last six machines each lost 27 to 53% of their cores.
- **The synthetic storm's slowest 1% is five times the probe's,** though the median machine's is below it. The five worst machines each lost 33 to 47% of their cores, and their own probes had a p99 of 109 to 138 ms.
  Desktops there fall behind at 16 requests in flight. Only moving them would help, and the storage does not place VMs.
- **Lost desktops still wait 9 s, against 3.** The benchmark moves each twice, one command at a time, while 3,000 of them ask for their disk ten times a second. A platform's [one call](slow-recovery.md) has not run on many machines.
- Survivors' longest wait is under a second on half of the machines, and not on all.

The five runs, a start that was stopped and the trials of the scripts took 615 core-hours.
