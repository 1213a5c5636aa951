# The check on real processes

[checking.md](../docs/checking.md) says how to run it. This page keeps past runs, and what was learnt in extending it.

## Losing unsynced writes under real processes

A killed process keeps its page cache, and the virtual machines that could lose power kept direct writes. So until
`write_cache`, only the simulator had ever lost an unsynced write, and nothing tested that `File::sync` and
`RWF_DSYNC` reach the device.

| Option | Verdict |
|---|---|
| A preloaded library | Not built: io_uring bypasses it |
| Device mapper's `flakey` or `log-writes` | Not built: needs kernel modules and root, and loses whole periods, not chosen sectors |
| FUSE, holding writes back in memory | Not built: every read must merge two sources, and a copy of the folder is not what the process sees |
| FUSE, writing through and remembering what each sector replaced | Chosen. Reads are plain, and a cut is a walk over the undo list, newest first |

With `direct_io` the kernel passes `O_DSYNC` with the write and sends no separate sync, so a durable write covers only
itself, as with FUA. A sync covers only writes that had returned when it began. Both take 0.5 ms, so that a cut finds
some under way.

A process with a request in FUSE cannot die until that is answered, and an answer of EIO before the kill would let it
tell others. So a cut has three steps: the file system stops answering, the process gets SIGKILL, and then the requests fail.

The first run started no node: FUSE admits only the mounter's user *and group*, and each process runs under a group of its own for the firewall.

### What it catches

Each break was made in a scratch copy, and run once.

| Break | Losses of power | Found |
|---|--:|---|
| The pool never syncs | 2 | 177 reads gave EIO, and health never returned. The same seed passed without the break |
| The log's writes are not `O_DSYNC` | 1 | Disks stayed down for lost writes |
| A segment is answered before its index entry is synced | 8 | 43 requests gave EIO |
| A segment's data and its entry share one sync | 9 | **Nothing.** Such a segment has not been answered, so harm needs a cut within one that is being settled or mended |

Unbroken code has little unsynced at any instant: the first cuts harmed 0 to 344 sectors in a run. So a cut now waits for
one of the next eight writes.

## Where the judge was tightened

| Before | Now |
|---|---|
| Any ENOSPC was allowed | Only if `status` showed a pool at least 60% full around then. A filled pool refused at 84% |
| An outage anywhere in a boot excused all its failed snapshots, and only the first few were seen | The storm names each with its time, and that command must have met the outage |
| Any node's fault, or any cut, excused the loss of an idle VM's disk | Only a fault of its host, or of two nodes |
| No write compressed, so packed records were never made | Two in three do |

## Where the judge was wrong

The first runs with holds reported three kinds of violation in which the product kept its rules.

- **A vanished remote client kept its disk for over 77 s.** Its host had restarted, or lost the disk, before TCP gave up. A
  connection that we end does not end a hold, and nobody can tell later that this client is dead. Promise 3b now says so.
- **A migration's source host served a new client with no attach.** The source was remote and had hung up, which stands for
  its exit. The judge allows that for remote clients only.
- **A restarted node was not listed as up.** Three members of etcd took 7 s to obey SIGTERM, and the judge counted the outage from their exit.

The simulator once reported a write with one durable copy (seed 940824). Its search for stamps skipped a sector after a mark inside a packed record.

## What it found in the product

| Found by | Fault |
|---|---|
| Reading | `Store::put` joined the settling of a segment that had been dropped meanwhile, and reported a copy that was not stored. Mended |
| Seed 940695 | A read waited 2 s for a dead node's log, although its block had just been destaged. Mended |
| Seed 911530 | A migration's source came back on its second connection. Mended |
| Reading, then a trial | Deleting every log of a stopped cluster with no disk attached was safe in 0.2.0. It came to lose what was not settled, while `status` said `ok`. A node now settles before it stops |
| Seeds 960588, 971908 | A new VM got EPERM for good from a client that had exited while its opening waited for etcd. Mended |
| Seeds 970380, 980956 | An erase that was lost waited minutes for the next listing. Mended |
| Seed 325 with a storm of 20 | With logs of 4 MiB, 3 copies and no fault for two minutes, shares fell to nothing again and again, writes waited up to 15 s, and a storm outlasted the 120 s that it is given. The cause is not known. Pins that leave a tiny log one ordinary chunk are the guess |

## What the check had stopped covering

Shards and further drives listen on ports that `dev up` does not write down, so network cuts left them open: a node
that was cut off still served reads. The check now gives each node a run of ports.

## Runs after the last fixes

These are of commit `a065e83`, built with -O2, on one 32-core machine. Each seed was run once: 15 with 2 copies and 8 with 3.
All but the first two ran side by side, most of them beside the simulator.

| Seeds | Seconds of faults | Options |
|---|--:|---|
| 800, alone | 175 | `--timed` |
| 801, alone | 150 | `--storm 300 --empty` |
| 325; 819 | 100 | `--storm 20`; the same with `--empty` |
| 802, 803, 804; 815, 833 | 100; 60 | |
| 805, 809, 810; 835 | 100; 60 | `--rounds node_damage power_cut drive_failure cache_damage` |
| 806, 811, 814 | 100 | `--upgrade-from` 0.2.0, `--empty` |
| 807, 812, 826 | 100 | `--rounds full_pool replace_node drive_failure passing drain long_outage` |
| 808, 813, 832 | 100 | `--rounds power_cut` |
| 816 | 60 | `--rounds full_pool` |

| Promise | Checked | Violations |
|---|--:|--:|
| 1 | 309,447 | 0 |
| 1a | 4,022 | 0 |
| 2 | 311,684 | 0 |
| 2a | 311,684 | 0 |
| 2b | 18,557 | 0 |
| 3 | 87,688 | 0 |
| 3a | 7,133 | 0 |
| 3b | 76 | 0 |
| 3c | 952 | 0 |
| 4 | 5,789 | 0 |
| 4a | 207,611 | 0 |
| 4b | 1,036 | 0 |
| 4c | 798 | 0 |
| 5 | 155 | 0 |
| 6 | 785,147 | 0 |
| 7 | 69,437 | 0 |
| 7a | 2,146 | 0 |
| 7b | 111 | 0 |
| 7c | 42,199 | 0 |
| 8 | 4,394 | 0 |
| 8a | 9 | 0 |
| 9 | 829,215 | 0 |
| 10 | 36,643 | 0 |
| 11 | 11 | 0 |

In the timed run, the longest wait in 11 failures of a node was 13 ms, and 11 failovers took 1.4 to 1.8 s. It has three guests and
no storm, since `--timed` ignores `--storm`. The two storms of 300 desktops read back 3.6 GiB. No larger one was tried.

| Faults | Applied |
|---|---|
| Power | 140 losses, in which nodes lost 44,943 unsynced sectors and hosts 5,805 |
| Processes | 87 kills, 4 kills of everything, 39 stops, 102 freezes, 35 steps of upgrades |
| Imports and exports | 309 killed, 149 stopped, 148 frozen |
| Network | 29 cuts, 41 one-way cuts, 23 of new connections only |
| Storage | 7 failed drives, 20 wipes, 18 old copies, 8 rounds of flipped bits, 17 of harm to cache files, 2 tries to fill the pool |
| Changes of nodes | 4 added, 4 drained, 4 removed |

### What is still open

The simulator ran seeds 2000000 to 2019999, and three failed. None lost data or gave a wrong byte.

| Seed | What happens | Likely cause |
|---|---|---|
| 2002814, 2019798 | A VM that is a disk's only writer gets EPERM until it is started afresh, against promise 6. The simulator files it under 3 | Another client's opening was committed, and the host stopped before it answered. The first to come is recorded as the writer, and a restarted host cannot know that it never wrote. It is a rival while its process lives. In 2002814 `disk attach --force` to the same host did not clear it |
| 2005324 | `check` says for three minutes that a removed node's copies are not rebuilt | The pool of 8 MiB is full, which the assumption about room covers. The simulator excuses that in `status`, but not in `check` |
| 325, on real processes | It passed, but is as slow as before. The storm ended 96 s after the faults, of the 120 s allowed, and writes sent with no fault waited up to 28 s | Logs of 4 MiB with 3 copies, on a busy machine. The cause is still not known |

### A second reading of changed tests

The first 19 records were also judged with the judge's four excuses taken out.

| Change | Verdict |
|---|---|
| A client that its host cut off, or that vanished near a fault, may keep its disk | Looser, and by more than promise 3b. Any fault of the host excuses it, not only a restart or the loss of the disk, and the excuse outlasts `--force`. No planted test covers the client that was cut off. Without the excuses, 148 refusals are violations |
| A remote migration source's hang-up lifts its host's bar | Looser, but narrow, and planted both ways. Promise 3a says "exited", and does not mention it. No record needed it |
| A member of etcd is out from its SIGTERM | Looser by the seconds that it takes to exit, which is sound. No record needed it |
| A storm's failed command may blame etcd's recovery | Looser by up to 20 s after an outage, with no planted test. The rest of that change is stricter. No record needed it |
| `silence_test` sets a buffer, and bounds one wait | As strict. Its second wait has no bound |
| fio runs its four connections in one process | As strict about bytes. Four processes are now rival writers |
| A device that has lost only its end is named | New, so stricter |
| `ADesktopsOwnDataNeverReachesTheFile` makes 7 clones, not 2 | Stricter. Its break, and `space-partial-zeroing`, follow the code; they were read, not run |

## Runs during the redesign

These were on one busy machine, at commits from `71c2727` to `dda1723`, with 100 or 120 s of faults each. Seven had storms of only 20
desktops, and six began as the last release. They had 167 losses of power, in which nodes lost 60,252 unsynced sectors,
20 failed drives, 39 logs or pools wiped or put back alone, and 21 rounds of harm to cache files. In 19 starts a drive dropped hollow segments.

| Promise | All 32 runs: checked | Violations | The 4 at `dda1723`: checked | Violations |
|---|--:|--:|--:|--:|
| 1 | 449,130 | 0 | 79,432 | 0 |
| 1a | 2,470 | 0 | 156 | 0 |
| 2 | 470,262 | 0 | 80,046 | 0 |
| 2a | 470,262 | 0 | 80,046 | 0 |
| 2b | 26,902 | 0 | 4,737 | 0 |
| 3 | 113,708 | 0 | 18,825 | 0 |
| 3a | 11,944 | 3 | 1,579 | 0 |
| 3b | 131 | 0 | 16 | 0 |
| 3c | 1,430 | 0 | 218 | 0 |
| 4 | 8,856 | 0 | 1,170 | 0 |
| 4a | 379,861 | 0 | 67,772 | 0 |
| 4b | 1,606 | 0 | 210 | 0 |
| 4c | 2,358 | 0 | 482 | 0 |
| 5 | 1,640 | 0 | 0 | 0 |
| 6 | 1,132,599 | 0 | 196,027 | 0 |
| 7 | 114,243 | 0 | 17,873 | 0 |
| 7a | 3,314 | 0 | 510 | 0 |
| 7b | 184 | 0 | 21 | 0 |
| 7c | 71,862 | 0 | 8,848 | 0 |
| 8 | 6,212 | 1 | 745 | 0 |
| 8a | 20 | 0 | 3 | 0 |
| 9 | 313,292 | 0 | 51,087 | 0 |

All four violations were at `71c2727`. Those of 3a are the migration's source above, and that of 8 is seed 325.
Promises 10 and 11 were not judged in these runs.

## Runs before the redesign

These are of commit `60ec6f7`, judged by the checker of the last release. Both settings had runs with 2 and with 3 copies.

| Setting | Ran | Storms |
|---|---|---|
| One machine, with the cluster's files in memory | Seeds 201 (twice), 202, 204, 207, 209, 211 and 213, for 14 minutes of faults each | 100 desktops in each run. 96 ended and read back 134 GiB; 16 were cut short |
| 15 virtual machines: 8 for nodes, 5 for storms, 2 for guests | Two clusters, side by side on the same nodes' machines, for 13.5 minutes | 300 desktops on one cluster and 200 on the other. 27 storms of 100 ended and read back 41 GiB; 9 were cut short. So were 8 of 90 storms of 2 desktops, run to test starting |

| Promise | One machine: checked | Violations | Several machines: checked | Violations |
|---|--:|--:|--:|--:|
| 1 | 1,007,847 | 0 | 756,062 | 0 |
| 1a | 6,714 | 0 | 2,725 | 0 |
| 2 | 1,012,932 | 0 | 700,171 | 0 |
| 2a | 1,012,932 | 0 | 700,171 | 0 |
| 2b | 60,082 | 0 | 43,367 | 0 |
| 3 | 366,147 | 0 | 284,199 | 0 |
| 3a | 26,938 | 0 | 11,693 | 0 |
| 3b | 575 | 0 | 253 | 0 |
| 4 | 11,726 | 0 | 7,125 | 0 |
| 4a | 953,797 | 0 | 628,083 | 0 |
| 4b | 4,150 | 0 | 1,056 | 0 |
| 5 | 13,991 | 0 | 9,291 | 0 |
| 6 | 2,745,100 | 0 | 2,022,028 | 0 |
| 7 | 380,420 | 0 | 142,180 | 0 |
| 7a | 7,245 | 0 | 4,188 | 0 |
| 7b | 276 | 0 | 29 | 0 |
| 7c | 113,874 | 0 | 80,593 | 0 |
| 8 | 4,892 | 0 | 749 | 0 |
| 8a | 61 | 0 | only storms' disks | 0 |
| 9 | 22,314,193 | 0 | 7,202,828 | 0 |

One more run of seed 201, not in the tables, stopped after 11 minutes because health stayed `degraded`. Disks that
storms had left in outages filled the pool, and a dead node's copies had no [room](../docs/guarantees.md#assumptions). The check now removes
such disks. It found nothing else wrong in that run.

| Faults | One machine | Several machines |
|---|---|---|
| Power | | 8 losses: 3 of all eight nodes' machines, 4 of the three that run etcd and the managers, and 1 of one |
| Processes | 298 kills, 37 kills of everything, 64 stops, 215 freezes | 92 kills, 58 stops and 107 freezes, some by a pause of etcd's machines |
| Imports and exports | 916 killed, 446 stopped, 497 frozen | 260 killed, 119 stopped, 133 frozen |
| Network | 90 cuts, 183 one-way cuts, 65 of new connections only | 2 partitions, 3 one-way cuts |
| Storage | 35 wipes, 15 wiped pools, 30 old copies, 42 rounds of flipped bits, 16 tries to fill the pool | 8 wipes, 6 old copies, 10 rounds of flipped bits, 4 tries to fill the pool |
| Changes of nodes | 15 added, 16 drained, 10 removed dead, 5 removed drained | 1 removed dead, 1 removed drained, each then added again |

Those virtual machines keep direct writes that were not synced, so only the simulator loses them.

## How long a fault lasted, before the redesign

Each row is one run of `bench storm` on a `dev up` cluster, on a busy 32-core virtual machine, with the
signal sent mid-storm. Every byte read back right. [performance.md](../docs/performance.md) has a larger storm.

| Fault | Desktops | Longest wait of any request | Read from the logs to take over |
|---|---|---|---|
| A host is frozen | 90, 30 of them on it | 2.0 s; 63 ms on other hosts | 1.0 MiB, for 5,302 records |
| A host and a node are killed together | 4 on that host, each aged by 2 GiB | 1.6 s | 229 KiB, for 817 records |
| A node is frozen for 7 s | 90 | 79 ms | |
| Two of etcd's three members are down for five minutes | 4 | 164 ms | |

## Loss of power on real machines, before the redesign

Three virtual machines each ran a node, a manager and a member of etcd, and two more each ran a host and
a shard of `bench storm --desktops 120 --seconds 90`. Three times, the first three lost power together,
which dropped their unsynced data, and both hosts were killed. Everything was started again 4 s later.

All 422,727 writes read back right, no request failed, and `check` found nothing to mend. The longest
stall was 7.8 s. These machines keep direct writes that were not synced, so the run tests etcd and the
creation of files more than the log and the pool. The simulator loses and tears those writes too.
