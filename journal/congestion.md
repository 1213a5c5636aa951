# A full link

## The collapse

On four storage machines and four host machines, a storm of 1,200 desktops filled one host machine's link. At b08fe16
requests then waited 177 s, hosts changed their logs 1,300 times, and managers moved 99 disks from hosts that were running. The logs show
the loop. Up to 8 MiB for each disk was in the network's queues, so renewals took over a second. The host took its logs for dead and
changed epochs, which sends every record again and destages by value. The managers took the host for dead.

I gave simulated machines an uplink with one queue, and the drill `narrow-uplinks` asks twice what it carries:

| | Of what the link carries | Jain's index | Disks that changed logs or host | Light disks' read p99 |
|---|---|---|---|---|
| Before | 63% | 0.83 | 26 | 999 ms |
| A window that tolerates 25 ms of queue; acknowledgements and appends count as life | 99.7% | 1.00 | 0 | 191 ms |
| **The same, with 100 ms** | 99.7% | 1.00 | 0 | 431 ms |

The window and the signs of life were not measured apart.

## The window

It is one number for a host: the bytes that each of its disks may have unacknowledged. A window for each link would
have needed a queue of numbered records in front of it, and fairness among disks within that queue. A limit for each disk is
fair as it stands, lets a light disk pass, and uses the wait that a disk already has. Its weakness is its floor of one record a disk.

It follows the *quickest* answer of a round, less the quickest ever. A burst or a stall leaves some answer quick, and a standing queue none.

## On the real machines

One run each, and the machines' neighbours changed between them. The first host machine was the weak one throughout.

| Desktops; version | The weak machine's writes a second, of those asked | Changes of logs; disks moved | The other three machines' worst second's write p99 |
|---|---|---|---|
| 1,200; the window at 25 ms | 5,100 to 12,700 of about 11,700, and falling | 120; 0 | 0.2 to 1.4 s |
| 1,200; and ailments believed only after 4 s, and hedges after 250 ms while congested | 7,900 to 11,700, and level | 0; 0 | 48 ms, 61 ms, 4.8 s (that link filled too) |
| 720; the same | 5,000 to 9,100 of about 7,000 | not counted; 0 | 23 to 40 ms before a node was killed |
| 720; no window | All, with a p99 of 21 to 256 ms | 0; not counted | 33 to 41 ms |
| 1,500; the window at 100 ms | 8,400 to 11,300 of about 15,000, and level | 57; 0 | 0.4, 0.4 and 1.8 s |

The third row changed my mind. That machine had 1.7 cores stolen, and its link was not full. It fell 4 s behind in seven
seconds, with a median of 0.2 s. My reading is that delay which was not the host's own doing shrank the window to one record, and a
desktop that writes 130 times a second cannot keep up with one. The fourth row may have had a better minute, so this is not proved. The window is there to keep
leases and heartbeats alive, for which 100 ms is ample. With that, the same storm had a p99 of 29 to 61 ms on that machine.

## Killing a node

At 720 desktops, the second after the kill had a write p99 of 100 to 210 ms on three machines, against 20 to 30 before. The weak one reached
1.2 s. Machines sent 2.5 times as much for three seconds: every disk changes its epoch and destages its whole tail, to get back
to two copies. Spreading that out would trade the guests' latency against the time with one copy, and was not tried.

## Pacing bulk

`destage_pace` had gained 17 to 43% by hand ([scale.md](scale.md)), and was off because it capped sequential writes. A bulk
connection now sends at 12 MiB/s, plus twice its last second's bytes, plus its backlog in a quarter of a second. For a storm's batches
that is about the 20 MiB/s that was set by hand, and a stream passes 1 GiB/s within five seconds. Its gain was not measured apart.

## Runs on real processes

Each figure is from one run.

| Run | Result |
|---|---|
| `bench/overload/run slow_node --nodes 4 --hosts 3 --log-mib 128 --destage-mib 12 --memory-mib 256 --settle 25 --seconds 30`, and `dead_node`, on a busy 32-core machine | 16.4 MiB/s with one pool at 1 MiB/s, and 17.8 without that node |
| `bench/chains.py removal` on that machine: 10,000 snapshots of a running disk are removed | A request waits **70 to 110 ms** every few seconds |
| `bench/site/drive`, 1,500 desktops on four storage and four host machines, one of whose links carries two thirds of its load | That machine writes a level 8,400 to 11,300 times a second and falls behind. No disk is moved. The others' worst seconds have a write p99 of 0.4, 0.4 and 1.8 s |
| The same with 720 desktops, and a node killed | The longest write takes **0.12 to 0.31 s**, and 1.3 s on that one machine. In the seconds before, it took 0.02 to 0.1 s |

`bench/overload/run` also has `crowd`, `mixed`, `limits` and `few`. Their last figures are in
[credit-controller.md](credit-controller.md#runs-before-these-changes).
