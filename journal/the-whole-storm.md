# The whole storm, for ten minutes, through the loss of a rack

## The questions

Written before the runs. One machine holds the site's 12,000 disks only at one request each in 7 s, so it cannot say:

1. Whether 9,000 desktops keep their rate for ten minutes, with logs that wrap, snapshots and the cleaner, while a rack of nodes, a quarter of the hosts and etcd's leader are lost. This version has run for 330 s at a quarter of that.
2. What breaks only at that size, and where the time goes.
3. Whether the changes that were chosen on one machine gain between machines, and whether any of them feeds itself there.

The scripts are first tried on nine small machines.

A fourth, written before its run on nine small machines: do [tripwires](tripwires.md) shorten a recorded boot's wait between separate kernels, where the round trip stays?

## Method

Each of 48 drives, each four hosts and each of three managers had a virtual machine of 6 cores, 151 in all. None was left out for being slow. Their network is a tunnel that runs on those cores, and the *probe* is a bare round trip through it during the storm.
**The two runs had different machines, and the second's were quicker.** So only what changed far more than the probe is the code's.

```sh
bench/site/drive ... --domains 4 --desktops 9000 --idle 3000 --seconds 600 --set-up 140 --recorded 10 --tenants --log-size 2G --pool-size 20G \
  --host-memory 2G --kill HOST... --kill-at 300 -- --compressible --images 30 --aged 2M --aged-snapshots 2
```

8,100 desktops were synthetic, and 900 replayed held-out boots. Each had two snapshots. It was the images' first morning, so they had no third copy, and each host had 30 of them for 2 GiB and no cache file. Logs wrapped eight times.
At 300 s, 12 storage machines and that of etcd's leader were cut off for good, and a host with 30 desktops was killed on each of 100 machines. Each machine attached its lost disks in one call.
The cleaner found no need to work in the first run. So the second had pools of 17 GiB, which is less than [the manual](../docs/scale.md#sizing-a-site) asks for.

In each run one machine, which lost 1.6 or 1.8 cores to the hypervisor, had not read back when the others were given up, and is missing below. On the other 99 no byte was wrong, and no request failed. Latencies are of synthetic desktops.

## The table

| | d517da58 | 76b53ab6 |
|---|---|---|
| **Took**, from 20 to 300 s: a write; the slowest 1%, ms | 9.5; 79 | 6.5; 33 |
| A read, likewise | 8.2; 72 | 5.2; 29 |
| **The limit**: the probe; its slowest 1%. A write adds a bare durable one, of 0.5 ms | 7.0; 46 | 4.9; 28 |
| Machines of 89 whose write p99 was then within 5 ms of their probe's | 61 | 73 |
| The p99 of writes; of reads; of the probe: 0 to 20 s | 369; 332; 83 | 176; 156; 63 |
| 300 to 320 s, with the lost desktops | 6,160; 6,291; 409 | 5,046; 5,046; 33 |
| 320 to 360 s | **7,668; 7,733**; 135 | 35; 30; 24 |
| 360 to 440 s, as the rebuild begins | 197; 459; 89 | 42; 39; 32 |
| 440 to 560 s | 76; 72; 46 | 45; 38; 30 |
| 560 to 600 s | 90; 90; 63 | **4,719; 4,456**; 33 |
| All 600 s | 647; 803; 57 | 266; 115; 30 |
| The same, with what was answered or given up in the 10 s after | 647; 803 | 2,687; 2,392. 472,000 requests were never sent |
| A recorded desktop's wait for I/O in all, on the median machine, s | 93 | 50 |
| A snapshot in the storm: the slowest 1%, ms | 2,210 | 129 |
| **Phases**: half of the machines; 90%; the last, s | | |
| Images, clones, 18,000 snapshots and attaching | 80; 88; 90 | 35; 37; 41 |
| From the loss: managers have etcd again | 1.7 | 2.5 |
| Lost disks are surveyed, by disk | 2.5; 3.0; 3.5 | 4.5; 4.9; 5.6 |
| The wait of lost desktops' first requests. The limit is 1.5 of silence | 4.6; 4.8; 14 | **5.3; 5.7; 6.0** |
| No request takes a second any more | 23; 51; 149 or more | 8; 9; 19 |
| The longest read that `millpond slow` listed | 17.8 | 2.0 after the loss |
| Reading back | 188; 204; over 300 | 150; 164; over 220 |
| **Hosts' cores**, %: Millpond; the client; sending; stolen; idle | 18; 6; 16; 10; 51 | 15; 6; 16; 5; 58 |
| **Nodes' cores**: Millpond; sending; stolen; idle. Then their drives' busy time | 16; 27; 8; 48. 44 | 15; 29; 3; 53. 41 |
| **Managers' cores**: Millpond and etcd; sending; stolen; idle | 18; 10; 6; 66 | 11; 8; 1; 80 |
| **Slow reads waited for**, % | The network 56, an image's fetch 11, drives 7, nodes' threads 7, confirming 4 | The network 60, confirming 14, an image's fetch 9, drives 4 |
| **Slow writes waited for** | The drive's write 49, the network 28, nodes' threads and cores 16 | The drive's write 48, the network 39, nodes' threads and cores 7, room 3 |
| Hosts' caches hit, %; reads that were hedged | 23 to 28; 4.0 million | 69; 0.6 million |

## Why the last were last

- **First run, after the loss: one weak node with last copies.** The whole site went at its pace for a minute. [That is mended](bugs/a-node-with-last-copies-got-reads-that-others-could-serve.md). No node was as weak in the second run, so that run does not prove the cure.
- **First run, throughout: slower machines.** The one with the worst p99 lost 42% of its cores, and was up to 52 s behind.
- **Second run, from 583 s: [the pool was nine tenths full, and the cleaner did nothing](bugs/a-sites-cleaner-does-not-start-before-guests-are-slowed.md).** Every desktop fell behind, by up to 19 s. So **a storm with the cleaner at work has still not been seen.**
- **Lost desktops: the election, and then the metadata.** The second run was slower by 0.7 s, and its election by 0.8. But its surveys came 2 s after etcd was back, not 0.8, and its first requests sooner after them. That was not traced, and may be the new code's.

## What stands in the way

| Target | Measured in the second run | |
|---|---|---|
| The write p99 is within 5 ms of the probe's | 5 ms over it before the loss, and 10 to 15 after | A write needs two answers and a sync, and half of a slow one's time is the drive's. The first 20 s are far worse |
| A survivor waits under 1 s | Reads took up to 2 s just after the loss, on hosts that had taken lost disks. The report does not tell those from survivors in that window | Some had asked a lost node, and waited for it |
| Lost desktops write within 3 s | 5.3 s | The election alone took 2.5 s. [Two waves of commits](a-racks-attach-goes-first.md) follow it |

No kind of machine had Millpond on a fifth of its cores, so on this network less CPU gains little.

A first try ended before its storm: 9,000 disks took 70 s to be attached, given two snapshots and detached, with etcd's applying thread full, and missed the start. All of it took about 670 core-hours.
