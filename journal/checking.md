# The check on real processes

Drafts A to T, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

[checking.md](../docs/dev/checking.md) says how to run it. This page keeps past runs, and what was learnt in extending it.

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
| One pool at 60% excused an ENOSPC, and so did having no `status` at all | A `status` must show that fewer failure domains than copies had a pool below 70%, counting its log and its part of a rebuild. Filled pools had refused at 79% to 83% |
| Any zeroing of a part of a block could get ENOSPC | Only on a disk that is a clone or has had a snapshot, or after the three minutes that it waits for the cleaner |
| Any fault of its host, or of two nodes, let a vanished client keep its disk for good | Only a restart of the host, or a `disk info` that shows the disk elsewhere. The refusal must name that host, and force ends the excuse. The same holds for a client that its host cut off. Five earlier records pass unchanged |
| Any write that was in a snapshot could be in a cache file | Not a clone's |
| Health could be `ok` with every host down | It may not |

A storm's ENOSPC could also have been held against the pool's size, unless a hog ran. That was not done: a storm of 30 s fills
most of the room that the check gives it, so the verdict would be about that sizing. The report counts such storms instead.

## Where the judge was wrong

The first runs with holds reported three kinds of violation in which the product kept its rules.

- **A vanished remote client kept its disk for over 77 s.** Its host had restarted, or lost the disk, before TCP gave up. A
  connection that we end does not end a hold, and nobody can tell later that this client is dead. Promise 3b now says so.
- **A migration's source host served a new client with no attach.** The source was remote and had hung up, which stands for
  its exit. The judge allows that for remote clients only.
- **A restarted node was not listed as up.** Three members of etcd took 7 s to obey SIGTERM, and the judge counted the outage from their exit.

Later, six trims and zeroings were acknowledged within a second of two of three nodes being killed (seed 816). In a full pool, one that finds
a hole is answered under the lease, with no record. Excusing them outright would have hidden a trim that was really lost. So the judge takes each for
a read that gave zeros: the range must have held nothing, and the request can explain no later zeros. All six pass that, and promise 1a now says so.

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

## Storms at full size, and slow drives

The file layer takes one lock for each process and keeps the old contents of each unsynced sector, so it is not meant for the 400 MB/s
that 900 desktops log. Its limit was not measured. Rather than make it quick, the work is split three ways.

| Setting | Load | Loses unsynced writes | Slow drives |
|---|---|---|---|
| One machine, with the file layer | Small storms | Yes, torn too | A delay for each request |
| One machine, `--full-size` | 80% of capacity | No | No |
| Several machines | 80% of capacity | Only those that were not direct | Caps on operations and on bytes |

A full-size boot lasts 15 s, not 30, because logs must hold a storm for destage to go by reference, and 30 s would take 23 GB of logs.
The file layer's pool of threads was raised to 128, so that a slow drive is one with a long latency, not a queue of ten.

Guests had sent large writes, but never many at once, so none would have gone straight to the pool. They now stream for a while, about
every 20 s, under all that their operators do. The run counts the pointers in the logs. The first run that warmed images reported no byte
fetched from another host: it warmed after a few clones had booted, when every host had the image. Now it mostly warms first.

### Rehearsals

Most ran beside other work, at a load of 20 to 30 on 32 cores, between draft A and draft B.

| Run | Found |
|---|---|
| Seed 901, 900 desktops, everything killed 5 s into the boot | **80 snapshots failed**, against promise 9. etcd was back after 6 s, but the managers were swamped for 16 s more, and the nodes could not register until then. No byte was wrong |
| The same, once managers paced `disk info` | **9 failed.** They were sent in the outage, and failed 8 to 15 s after it, when a manager missed a ping. Two nodes registered within a second, and the third after 9 s |
| Seed 902, `--timed` | Nothing. The longest wait was 9 ms, with a node's drives slow too. Failovers took 1.5 to 1.7 s, with or without a slow node |
| Seed 816, a full pool | 1,153 refusals, all with the pool full. Six trims were answered without nodes: see [where the judge was wrong](#where-the-judge-was-wrong) |
| Seed 906, drills in a storm of 100 | Nothing. The longest wait was 24 ms |
| Seed 908, two drills in a storm of 900, at draft C on a nearly idle machine | Nothing. With a node cut off the longest wait was 59 ms, and a frozen host's disk served after 1.7 s |
| Seeds 900 and 907, slow drives; 903 and 904, upgrades from `ca461ac` and `ee50c2d` | Nothing |
| Seven machines, 205 s, 440 desktops | Nothing, in 1,741,120 requests of storms and 119,139 of guests. There were three losses of power on one or all four nodes' machines, two slow drives, a partition, a pause and a wipe |
| The same machines, three drills with 100 desktops | **Four requests waited 140 to 143 ms**, against promise 10, 3 s after a node was killed. They were of the host on that node's machine. With a node frozen the longest wait was 92 ms, and with its drive at 20 operations a second, 39 ms |

The nodes' machines had two cores, and three of them also ran etcd and a manager. Their network had a round trip of 3 ms, and cost CPU.
Capacity was taken as 550 desktops: the p99 of writes was 54 to 78 ms with 440, and 300 to 390 ms with 600. So promise 10 cannot be judged at 80%
there, since the tail nears its limit with no fault. The cause of the 143 ms is not known. Other nodes' machines were 76% to 90% busy later in that run.

### Changed tests, as first read

| Change | Verdict |
|---|---|
| The simulator accepts a lack of space from an attach | Looser than the promise, which excuses only the clone of a snapshot that is stuck in the log |
| The cleaner's test of slow surveys delays the network, not the store | Its timing changed with the mechanism. It was read, not run against its break |
| A full pool no longer refuses a zeroing of a disk's own sector; a rival must have written; a rebuild under way is no excuse; the XML for each libvirt | Stricter |
| A desktop's data and the cache file, with 20 clones | Stricter |
| Eras counted from their records; write buffers by halves; copies checked over new connections | As strict |

## The check of attachments

A model that had not written [attachments](attachments.md) made the check run with `open_by_name` off. Every guest now opens a name that a command printed.
Plain names are left to the upgrade, and to guests that must be refused.

| Judge | Change |
|---|---|
| 3a, by a plain name | A newcomer with a name of its own is no longer barred with the machine. The process that lost the disk still is |
| 3a, by a token | Stricter: letting go no longer excuses a return after another's write, except for a token of 0.6.0. A tool's name that is opened again before that write begins anew |
| 3a, new | No opening or printing of a name after force, reset, rollback, rename, removal, a cancelled migration, its VM's goodbye, another VM's opening, or one denial |
| 3b | The same. What it allowed to tokens, it allows only to relayed names |
| 3c, new | A name's first denial needs a cause that the rules list |
| 3d, new | Only a printed name opens, and a disk's only on its host |
| 3e, new | A VM's or a relayed name is not served on two connections at once, nor a VM's to a second process |
| 6 | A VM or a relayed client explains another's EPERM from its opening, and not only from its first write. A name that only reads is judged as of its printing |
| 7a | The same: `disk disconnect` and the attach of a snapshot excuse no loss of an owner |
| 9 | A storm's snapshot may fail with "no host is up", on the same condition as with "host is down" |

libnbd 1.14 gives the words of a refusal only to its debug log, so that is on during each handshake. Without them, "no attachment" and "has a connection already" look alike.

**Five breaks, in one scratch build.** A run of 45 s found a second connection (3e), a second process (3e), a snapshot's plain name (3d), and a relayed
attachment erased when its tunnel closes (3c). It missed a forced detach that leaves names idle: the run had only two that came before its end. Each lesson
of a classroom now tries its name after the detach, and a run of 15 s then gave six violations of 3a.

In the first runs, over half as many writes got EPERM as were acknowledged, since a migration's source or a reader stayed a desk's VM for as long as its reads were answered. A desk now replaces it.

| Seed | Program | Run | Seconds | Faults | Writes | Reads | 3a | 3b | 3c | 3d | 3e | Violations |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 2e202e0 | `--empty` | 209 | 104 | 22,784 | 23,950 | 1,060 | 205 | 226 | 1,316 | 49 | 0 |
| 3 | 2e202e0 | From 0.6.0 | 178 | 62 | 14,645 | 14,877 | 803 | 124 | 113 | 172 | 16 | 0 |
| 4 | 2e202e0 | Storms of 20; faults of processes and the network | 268 | 107 | 15,671 | 30,307 | 1,079 | 170 | 187 | 703 | 46 | 1, of the judge |
| 6 | 28c6868 | `--empty` | 309 | 116 | 38,577 | 40,196 | 4,144 | 323 | 373 | 983 | 102 | 0 |
| 7 | 28c6868 | `--timed` | 70 | 10 | 25,843 | 21,371 | 98 | 0 | 0 | 0 | 0 | 0 |
| 8 | da8470e | From 0.6.0, `--empty` | 215 | 127 | 22,117 | 22,687 | 1,623 | 222 | 242 | 131 | 42 | 0 |
| 9 | da8470e | Storms of 20, `--empty` | 278 | 137 | 36,603 | 39,060 | 2,835 | 365 | 431 | 1,249 | 69 | 0 |

Seed 4's snapshot failed with "no host is up" 17 s into a cut of both managers from every host, which promise 9 calls an outage. The judge knew only the other wording.
In the drills, with a load average of about 30 on 32 cores, a failed host's disks took a write elsewhere after 1.5 to 1.7 s, `disk attach` included. A failed node held up no request for over 14 ms.

Not checked here: libvirt's attachments, saved VMs, a second local user, and `open_by_name` on. The guests share one process with the operators, so only
relayed guests and `qemu-io` show that an attach elsewhere spares a disconnected client. In seed 9, `write_cache` once printed "Bad file descriptor" from libfuse, for a cause that was not sought.

**Changed tests, read by another.** ff3bda2 only removes excuses from four judges. 1b443ea deletes two tests of levels that no longer exist. One of them was also the
only test that a host on record keeps the cluster's level down, on which level 3 relies. `OldReleases.KeepTheLevelDownWhileAHostIsOnRecord` now has that rule, and fails without it.

## The check of 0.4.0

The checker wrote none of the product. A simulator seed costs 0.25 to 0.3 s of CPU, and its profile is flat: the checksum, the
loop, copying and `malloc` take 4% to 14% each. Side by side, a build with PGO and thin LTO was 9% quicker, and 14% with mimalloc. That
was not worth a second kind of build.

### What it found before the last fixes

| Found by | Fault | Outcome |
|---|---|---|
| Seed 3030355, one of 40,000 | **A host crashed** while filling its cache file. Neighbouring patches have tags that do not follow on, so 94 steps made 95 runs. Patches that were fetched in one piece were also stored under wrong tags, and never passed their checksums | Mended in draft D |
| Seed 3030548 | A migration's destination gave up on a limited disk's owner after 1, 2, 4 and 8 s, and the owner charged every attempt. Each read of 4 MiB took 20 s, not 4 | Mended in draft E |
| Seven machines, 440 desktops | **Eight snapshots failed**, against promise 9. They were sent during a loss of power, which used up their patience. Seven seconds after etcd was back, two managers each missed one ping | Mended in draft F and draft G |
| Seed 1003 | Nodes with drives of 200 ms were **listed as down** 68 times, against promise 7c. Their threads' stacks showed them asleep in FUSE, inside `io_uring_enter` | Two causes. The file layer let the kernel queue only 12 requests (draft H), and the loops called a file system that cannot refuse to wait (draft I) |
| Seven machines | A node whose machine was held to 4 MiB/s was listed as down for 1.5 s, in three listings | Not mended: see [what is open](#what-is-open) |
| Seeds 1002, 1003, 1005 | The final removal of everything failed | The check was wrong: see below |

The tests that came with the first two fixes were run with those fixes taken out, and all three failed.

In the three failed removals a host had been killed under a client, or within 80 ms of its close. The hold stayed, as promise 3c
demands, since all guests share one process that lives on. The check never forced it. Forcing at once would have hidden a hold that
leaks, because only attaches were judged under promise 3b. So now every refusal is judged, and the removal forces after 30 s.
No host can tell after a restart that a close had arrived but was not yet recorded, and promise 3b now says so.

### Changed tests, read by another

| Change | Verdict |
|---|---|
| A trim of a hole is answered under the lease, and promise 1a says so | Sound. It takes the lease and then the same lookup as block status, which sees only acknowledged records. So it is a read that found zeros, and has nothing to make durable. No byte and no map changes, so a dirty bitmap that leaves it out is true. The judge holds it to the rule for reads |
| The simulator accepted a lack of space from any attach | Looser than the promise. Now the refusal must say that its snapshot is still in a log, and a detach's that its log cannot be destaged |
| It accepts "not rebuilt yet" from `check` | Within the assumption about room, since `status` must say that no node has any. Beside it was an older and wider excuse: any health passed if the pool might fill. Now `status` must say that room is lacking |
| Promise 3b's judge | Faults other than a restart had already ceased to excuse a hold. But any client had 77 s to let go, and only attaches were judged. Now one that closed has 3 s, plus any faults, and removals, detaches, resets and rollbacks count. In the two records measured, no refusal came over 1 s after a close, unless the host had restarted |
| Draft J allowed the `narrow-nodes` drills an intake of 1.2, not 1.1, and doubled their logs | Looser, in the commit that made them pass. With both put back, all four passed at draft K. A few commits later the intake was 1.105 at 80% and 1.102 with a node killed, and Jain's index 0.978 at 1.5 times. Left at 1.2: no promise names 1.1, and hedges alone may add a tenth |
| Draft L lengthened the warm-up of `straight_test` | Sound. With the old one, one of three seeds of the frozen node's test waits over 100 ms. It does so with no node frozen too, so that wait is the warm-up's own overload |
| After a change of epoch, records are destaged "within seconds", not at once | The design's rule is weaker by up to 20 s for a busy disk. No numbered promise changes, since the next loss must wait for `ok` |
| `test_dev` asks for a process group, not a session | As strict, with its new test of Ctrl-C and a hang-up |
| The governor's test of a spare asks that its share rise past the room, not that it be lifted | As strict for a guest, and it gains the case that must not rise |
| A bulletin's revision is at least that of its question, not that of the store after its answer | Sound: the old one raced with the manager's own commits. Its contents are still compared |
| The simulator's judge knows of exports' snapshots | Looser, as the promise about trims is. The checker made this change, and nobody else has read it |
| The other changes since `ca461ac` | They follow the code, or are stricter |

### Runs of the frozen code

These are of draft M, built with -O2. Each seed was run once. It had nodes at a raised priority under `dev up`, which draft N took back.
Seed 1120 ran after that, at draft O, with `--seconds 90 --storm 100 --empty`, and found nothing. It is not in the tables.
All eleven seeds happened to draw 2 copies, so only the simulator tried 3.

| Seeds | Seconds of faults | Options |
|---|--:|---|
| 1101; 1105 | 150 | `--storm 100 --empty`, the first with only losses of power, slow drives and damage to nodes |
| 1102, 1106, 1107, 1108 | 150 | `--empty`. Three had chosen rounds, with full pools, failed drives, slow drives and outages |
| 1103; 1104 | 120 | `--empty --upgrade-from` 0.3.0 with a storm of 100; 0.2.0 with one of 20 |
| 1110, alone | 120 | `--storm 900 --full-size --rounds blackout passing node_damage` |
| 1111; 1112, alone | 70 | `--timed`; the same with `--storm 900 --full-size` |
| Seven machines | 65, then 250 | Three drills with 100 desktops. Then 440 desktops, with four losses of power (two on all four nodes' machines), two partitions, two slow drives and a wipe |

The figures of 80% are from the rehearsals: capacity was not measured again.

| Promise | One machine: checked | Violations | Seven machines: checked | Violations |
|---|--:|--:|--:|--:|
| 1 | 285,438 | 0 | 86,284 | 0 |
| 1a | 2,566 | 0 | 0 | 0 |
| 2 | 281,073 | 0 | 73,284 | 0 |
| 2a | 281,073 | 0 | 73,284 | 0 |
| 2b | 16,498 | 0 | 4,683 | 0 |
| 3 | 77,052 | 0 | 17,026 | 0 |
| 3a | 5,863 | 0 | 679 | 0 |
| 3b | 1,425 | 0 | 271 | 0 |
| 3c | 682 | 0 | 0 | 0 |
| 4 | 3,833 | 0 | 614 | 0 |
| 4a | 202,187 | 0 | 46,083 | 0 |
| 4b | 811 | 0 | 163 | 0 |
| 4c | 1,400 | 0 | 0 | 0 |
| 5 | 1,955 | 0 | 0 | 0 |
| 6 | 712,769 | 0 | 195,737 | 0 |
| 7 | 68,878 | 0 | 10,048 | 0 |
| 7a | 1,566 | 0 | 267 | 0 |
| 7b | 56 | 0 | 6 | 0 |
| 7c | 35,932 | 0 | 6,792 | 0 |
| 8 | 2,278 | 0 | 37 | 0 |
| 8a | 24 | 0 | 12 | 0 |
| 9 | 8,699,286 | 0 | 2,365,916 | 0 |
| 10 | 24,390 | 0 | 14,814 | 0 |
| 11 | 5 | 0 | 0 | 0 |

On one machine there were 707 faults, 64 of them losses of power, in which nodes lost 31,394 unsynced sectors. Sixteen storms read back
30 GiB, and none was cut short. Hosts fetched 1.2 GB from each other, and the logs ended with 655 pointers to large writes. Patches are not
counted on real processes. In a sample of 600 simulator seeds, 191 read one, 201 wrote straight to the pool, and 18 trimmed a hole in a full pool.

| Drills | One machine | Beside 900 desktops | Seven machines |
|---|---|---|---|
| The longest wait when a node fails or is slow | 8 to 64 ms | 18 and 41 ms | 20 to 44 ms |
| A failover | 1.6 to 1.8 s | 1.5 s | not tried |

The simulator ran 128,000 seeds, 4000000 to 4091999 and 4100000 to 4135999, with 158 million requests. Three failed.

| Seed | What happens | Outcome |
|---|---|---|
| 4080611 | **Two clients wrote one disk, against promise 3.** A VM's connection was reset, and its host suspended the hold but missed etcd's reply. The VM came back and was served without the metadata. The later commit of its hold left that suspended, so a newcomer on the same host took it while the VM wrote on | The fix makes that commit resume the hold, and counts the client as a rival until then. With it this seed passes, and so do 12,000 new ones, from 4500000. `Holding.OneThatComesBackWithoutTheMetadataIsStillTheOnlyWriter` fails without it. No run above had the fix |
| 4021029 | `check` could not mend a flipped bit, against promise 8 | Open: see below |
| 4022610 | A trim was refused in a full pool that had lost a node's drive | The judge was wrong: an export's snapshot kept that block. Mended in draft P |

Before the freeze, 40,000 seeds ran at draft Q, 30,000 at draft R and 4,000 at draft S. Only the two that are listed above found a fault.
Seven more ran out of time while their processes were paused, and passed when run unpaused.

### Repeated after the last fix

These are of draft T, built with -O2, by a second checker. Five seeds ran once each, side by side and beside the simulator, with 150 s
of faults: 1201 and 1209 with `--storm 100`, 1213 with `--empty`, 1202 with `--upgrade-from` 0.3.0, and 1204 with no option.
Seeds 1209 and 1213 had 3 copies. There were 365 faults, 27 of them losses of power. Promises 10 and 11 were not judged.

| Promise | Checked | Violations | Promise | Checked | Violations |
|---|--:|--:|---|--:|--:|
| 1 | 93,265 | 0 | 4b | 350 | 0 |
| 1a | 1,562 | 0 | 4c | 468 | 0 |
| 2 | 96,474 | 0 | 5 | 1,488 | 0 |
| 2a | 96,474 | 0 | 6 | 242,333 | 0 |
| 2b | 5,298 | 0 | 7 | 32,969 | 0 |
| 3 | 30,169 | 0 | 7a | 807 | 0 |
| 3a | 3,033 | 0 | 7b | 32 | 0 |
| 3b | 747 | 0 | 7c | 15,005 | **10** |
| 3c | 384 | 0 | 8 | 1,072 | 0 |
| 4 | 1,745 | 0 | 8a | 5 | 0 |
| 4a | 86,472 | 0 | 9 | 575,828 | 0 |

**Seed 1202 failed, against promise 7c**, and was not run again. All ten violations are one event. node3 was restarted as 0.4.0, and etcd1 was
killed 0.2 s later. One of the node's two drives was listed as up 1.3 s after its start, and the other only after 5.1 s, where 3 s are promised.
etcd changed its leader meanwhile, and a request from manager1, still 0.3.0, timed out after 5 s. The drive was up 70 ms after that.
So that request was probably the drive's registration. Whether a manager of 0.4.0 waits as long was not tried.

The simulator passed seed 4080611, and 4,000 seeds from 5018000. A run of 18,000 from 5000000 was stopped at its limit of 420 s.
It had printed no failure, but gave no count, so it is not counted. The 114 `Holding` tests pass.

| Change | Verdict |
|---|---|
| Draft T gives a returning client its hold back | Sound for promises 3, 3a and 3b: it revives no hold that was taken or let go. Its test does not reach the change to `find_rival`. **It leaves a gap in promise 3c**: see below |
| Draft P lets the simulator's judge know of exports' snapshots | Right in kind, but not as strict as promise 5. In a pool that may fill, it excuses every later trim of a part of a block on that disk, even if the snapshot failed or is gone, and whatever the reserve holds. Other snapshots already had that excuse. Trims of whole blocks still have none |

The hold is resumed only if its client is connected, though one that its host has cut off must keep it too. To show that, the fix's test
was given one more fault: while the manager is paused, the disk's record is rewritten and etcd's history compacted. The suspending commit then ends
undecided, and the host cuts the VM off. In all three seeds the hold stayed suspended, a newcomer wrote with no force, and the VM was refused.
There was only one writer at a time. The commit after this check resumes such a hold too, and keeps that case as a test. The checker did not see it.

### What is open

- **A drive was listed as down for 5 s after its node started**, against promise 7c, in an upgrade. It is [above](#repeated-after-the-last-fix).
- **A node whose pool is wholly full cannot mend a damaged copy**, since it stores the whole segment anew. `check` says so, and stops
  scrubbing that group. The other copy serves. It was seen once, with pools of 8 MiB.
- **A drive with a full queue stops a node's loops.** On ext4 with a capped drive, the log's, the pool's and a shard's threads were sampled
  asleep inside `io_uring_enter`: 91 times for a free slot in the device's queue, and three times to write an access time.
  That is the likely reason why a node was listed as down in the rehearsal. The frozen code was not listed so in the same drill, but it sleeps there.
  `O_NOATIME`, and a bound on requests in flight, were not tried.

## Runs for 0.3.0, after its last fixes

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
signal sent mid-storm. Every byte read back right. [performance-0.9.md](performance-0.9.md#the-synthetic-and-unordered-storms) has a larger storm.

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
