# A full link

Drafts A to C, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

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

### A rush

That drill later read 618 ms. Its p99 is the sixth worst read, and those are all in the first second, when the queue grows by a second each second and the
window needs several rounds to see it. So a disk now sends no more while its oldest record has queued for 100 ms, which needs no round. That gave 290 to 386 ms.
Cutting the window in proportion was not tried, since it would come as late.

What remains is the floor: ten busy disks with one record each are 160 ms of this link, and one record is 16 ms. So 20 ms is out of reach there even
with a window for the whole host. I did not build one. It would need a queue of about 5 ms to hold, and delay that is not the host's doing
would starve it, as 25 ms did below.

In `narrow-nodes-killed` the light disks' worst seconds are those in which disks regain their second copy. A disk whose turn finds its host's
writes queueing now draws another, within the same 20 s. The p99 of light disks' writes in seeds 1 to 3 was 494, 555 and 479 ms at first; 732, 332 and 573 with the
rule above; and 482, 351 and 961 with both. Seeds 4 to 6 then gave 392, 470 and 338. So the gain is not clear of the noise.

After other changes seed 1 read 696 ms. A host that writes little had spread its turns over 2 s, and one disk's tail is 0.3 s of such a link. Turns are now spread as if at 512 KiB/s, which changes nothing for
a storm's host, whose spread was the whole 20 s already. Seeds 1, 2, 4, 5 and 6 gave 382, 373, 522, 466 and 448 ms, against 544, 1,395, 442, 427 and 401 at 4 MiB/s. At either speed one of the five changed logs too often.
That is still close to the limit. The cure would be to pace a segment by the queue that it meets, and the simulator does not pace at all.

Seed 3 misses its throughput
in the first three versions, and seeds 2 and 3 of `shallow-links` carry only what one link can, as they did before. I believe that their hosts' logs are dealt unevenly.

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

## Full links at the nodes

The [site on 32 nodes](scale-runs.md#the-site-on-32-nodes-a-full-link-feeds-itself) fell behind with an intake of 1.7 times two copies. The
`narrow-nodes` drills have eight nodes whose links carry 4 MiB/s. At 80% of that they ran well until the first destage, and then never
recovered: the burst made records late, and their hedges kept the links full. There were five loops.

| Loop | Now |
|---|---|
| A record that went to the spare is missing from a first choice, which learnt that only by refusing the segment | The tail keeps who was sent each record. It keeps *sent*, not *acknowledged*, since a late log nearly always has it by destage |
| After a change of logs, segments went to the new first choices or to any group | They go to the group that holds most of their blocks |
| Any late record marked its log. When all are late now and then, a host wanders among its three, and each record that goes round costs half as much again | A log is marked only if it is late four times as often as its partner. While the host is crowded, it must be late for a quarter of its records |
| With the budget spent, hedges only came later | A log that is still answering gets none for a second |
| A full link is called slow or lossy, all its hosts leave, and the next one fills | A link's ailment must last 15 s on a host that is not crowded |

The window also followed the first copy, and so missed one full link of two. It follows the last.

| Drill, seed 1 | Intake over two copies | Of the writes asked | Changes of epoch |
|---|---|---|---|
| 80%, with only the first two changes | 1.23 | 94% | 92 |
| 80%, with all five as first written | 1.10 | 100% | 7 |
| A node killed, with the first two | 1.55 | 72% | 756 |
| A node killed, with all five | 1.13 | 98% | 70 |

The drill could not choose between variants: one destage's burst holds its narrow link twenty times as long as a real one, and
the order of the variants changed from drill to drill. So I used six nodes and three host machines, with each node's link held to
240 Mbit/s. Two copies of 270 desktops fill 65% of that. One run of 45 s each; the variants were temporary patches.

| | Writes a second, of 10,500 | Write p99, ms | Hedged | Sent round a first choice | Second tries | Changes of epoch |
|---|---|---|---|---|---|---|
| ca461ac | 8,864, falling behind | 16,515 | 221,847 | not counted | 681 | 660 |
| All five, but hedges beyond the budget | 10,389 | 3,342 | 49,922 | 85,732 | 0 | 0 |
| All five, marking by the partner alone | 10,507 | 541 | 23,799 | 62,479 | 0 | 0 |
| All five, with no marks while crowded | 10,520 | 199 | 20,209 | 5,905 | 0 | 0 |

What was kept lies between the last two rows, and was not run on those machines. With no marks at all, a crowded host would stay with a log that is
truly slow. With one node killed at that speed, the links were over full: 9,466 writes a second, and a p99 of 13 s.

**Not mended.** A log that is two thirds full lends nothing, and `shallow-links` with logs of 256 MiB then fell from 370 writes a second to 160.
Settling under pressure would cure that where the network is the limit, and cost where the drive is.

## Light disks on a full link

With real TCP and a switch's small buffer, the excess waits in the host's socket, which all its disks share. Light disks' reads
took 19 ms, and their writes 470 to 610. The drills had hidden this, since their links have endless queues in which both wait.

A window that tolerates 10 ms would need to pace disks below one record, and would starve them whenever the delay is not their doing.
I did not build it. Instead a crowded host opens a second connection to each log, for disks that write under half as much as its usual one.
A record takes it only while it has the shorter queue, so the window still sees the longer. Light disks' p99 fell to 26 to 35 ms, with 10 ms of
buffer on the link. The first two seconds of a rush still take 0.9 s. It does nothing where the queue is in the node's drive, or in an endless buffer.

## Killing a node

At 720 desktops, the second after the kill had a write p99 of 100 to 210 ms on three machines, against 20 to 30 before. The weak one reached
1.2 s. Machines sent 2.5 times as much for three seconds: every disk changes its epoch and destages its whole tail, to get back
to two copies. Each busy disk now waits a random part of the time that its host's tails would take at 4 MiB/s, and 20 s at most.
The pool's data has one copy for the 75 s of the repair delay anyway.

On the six nodes described below, with links of 480 Mbit/s, one was killed 15 s into a storm of 270 desktops. One run each, in ms:

| | Write p99 | The worst second's | Longest write |
|---|---|---|---|
| ca461ac | 168 | 754 | 947 |
| The changes below, and all disks at once | 238 | 737 | 1,031 |
| **In turns** | 56 | 141 | 235 |

That still misses 100 ms. Both new runs had a fault that was mended afterwards: a host that became crowded excused the dead node's silence, and went
back to its log for half a second. Silence is now excused only if the crowding came first. In the drill that took the changes of epoch from 98 to 42.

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

### Every target, at draft A

The main figures are in [docs/overload.md](../docs/dev/drills.md#on-real-processes). Five virtual machines of unlike speeds each ran some of
these, once. Storms had `--desktops 300 --settle 12 --seconds 20 --log-mib 2048`. That is well under 80% of what they can carry, which was not found.

| Storm; writes, in ms | Median second's p99: before, after | Worst second after | Longest after | Machine |
|---|---|---|---|---|
| `calm` | 7.5, 11.1 | 92 | 116 | 1 |
| `killed` | 6.0, 12.6 | 32 | 64 | 1 |
| `frozen` | 9.0, 16.9 | 33 | 63 | 1 |
| `cut_off` | 8.0, 14.5 | 66 | 106 | 1 |
| `killed` | 2.5, 4.0 | 26 | 40 | 2 |
| `lossy` | 3.0, 6.4 | 17 | 28 | 2 |
| `slow_link --limit-mib 12` | 2.9, 4.7 | 21 | 49 | 2 |
| `slow_drive --limit-mib 12` | 2.7, 4.3 | 31 | 66 | 2 |
| `calm` | 9.3, 12.4 | 54 | 76 | 3 |
| `destage` | 5.6, 10.5 | 49 | 73 | 3 |
| `repair` | 5.5, 9.2 | 36 | 62 | 3 |
| `removal`, which cleaned 436 MiB | 3.3, 8.0 | 24 | 40 | 3 |

The calm storms rose by a third to a half with no event, and had the worst single seconds. So these runs cannot show a rise of a quarter, nor
that a fault doubles no second. I did not find why calm storms drift. A narrow link is never named: hosts spare it, and its echoes are then quick.
Settling was not run, since it waits for a storm's end or for 15 minutes.

| `--hosts 3 --seconds 10` | MiB/s at depth 2, and at 1.5 and 3 times | Light disks' write p99, ms |
|---|---|---|
| `short_of_cpu --log-mib 192 --settle 6` | 76, 85, 81 | 46, 42, 38 |
| `short_of_drive`, the same, `--limit-mib 40` | 23.5, 22.3, 24.1 | 94, 95, 94 |
| `short_of_link`, the same | 13.7, 11.7, 12.0 | 30, 28, 25 |
| `short_of_cpu --log-mib 1536 --settle 4` | 127, 105, 63 | 43, 102, 88 |
| `short_of_drive`, the same | 18.0, 26.2, 23.1 | 196, 272, 485 |
| `short_of_link`, the same | 26.2, 26.2, 23.5 | 26, 26, 27 |

The three loads follow each other on one cluster. I believe that the large logs stopped lending part way, which would explain the fall in
the fourth row. The third row shared its machine with another run. Limits by cgroup stall a process for 3 to 100 ms at a time, which is part of the
light disks' figures. Once the hogs stopped, light disks were back under 20 ms within 2 s only on some runs, and rose again as destage and settling began.

`takeover` had written 9.6 GiB on 60 disks in all, not gigabytes on each. In `quiet`, 1 MiB writes had a p99 of 85 ms beside hogs, against 12 alone,
and reads stayed within twice their figure. `crowd --hosts 12 --log-mib 512 --settle 30 --seconds 60` had Jain's index 0.9999; it makes no reads.

### Again, with less noise

Those storms could not tell a fault from the machine. So these ran under `chrt -r 1`, with `TMPDIR` in memory, and `--desktops 150 --settle 10 --seconds 12`, on a busy 32-core machine.
That shows what the product adds, and says nothing of drives or of a cluster at 80%. Each row is one run, between draft B and draft C.

| Storm; writes, in ms | Median second's p99: before, after | Worst second: before, after | Longest after |
|---|---|---|---|
| `calm` | 1.3, 1.6 | 2.8, 2.7 | 9 |
| `killed` | 1.4, 1.6 | 1.8, 4.7 | 13 |
| `killed` | 1.3, 1.1 | 9.2, 2.7 | 7 |
| `frozen` | 1.0, 1.5 | 2.0, 5.0 | 9 |
| `cut_off` | 1.8, 1.2 | 30, 25 | 29 |
| `lossy` | 1.2, 1.9 | 2.2, 6.2 | 13 |
| `slow_link --limit-mib 12`, 18 s | 0.9, 2.0 | 0.9, 8.4 | 25 |
| The same, 30 s | 1.2, 1.3 | 1.8, 9.2 | 14 |
| `destage` | 1.4, 1.6 | 4.0, 6.1 | 21 |
| `repair` | 1.2, 1.4 | 2.0, 2.6 | 8 |
| `removal`, which cleaned 160 MiB | 1.7, 1.4 | 2.0, 4.0 | 13 |

The same `killed` at ordinary priority had a p99 of 8 ms before and after. `millpond slow` put 42% of its slow writes' time in threads that were woken late, and 31% in the network, which includes more of the same.
With priority, a stopped node shows as `no answer` for 3.3 to 3.7 ms: the least delay of a hedge, which is over twice this p99. Only a shorter delay would meet that target, and it would hedge sound nodes' ordinary tail.
A lossy or narrow node is not left for 15 s, and I believe that each new trial of it until then is what costs.

Nothing here came near the 143 ms that one host once waited [on several machines](checking.md). I suspected its line of log, which a host's thread writes itself. But 300 appends to a file on this busy machine took 0.2 ms at most. The cause is not known.

In `quiet --hosts 1 --settle 4 --log-mib 1024`, a 4 KiB writer beside eight hogs had a p99 of 6.8 ms and a median of 1.5, against 0.6 alone. It shares the host's thread and its connection with them. With `--settle 1`, three runs gave
48, 107 and 283 ms. I believe that the hogs fill the logs before a share is in force, and a refused record waits 50 ms. `millpond slow` cannot show it, since a host keeps only its slowest write of each half second.
Beside hogs, 1 MiB writes took 10 to 18 ms against 4, and 4 KiB reads 3 to 4 against 1.2.

`short_of_link --hosts 3 --seconds 8 --log-mib 1536 --settle 4` wrote 26.4, 25.7 and 25.8 MiB/s. `crowd --hosts 12 --log-mib 512 --settle 30 --seconds 60`, at ordinary priority, swung from −11% to +16%.
`takeover` had written 3.6 GiB on 60 disks. `short_of_cpu`, `short_of_drive` and `slow_drive` were not run again.
