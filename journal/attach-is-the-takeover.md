# An attach is the takeover

A platform restarts a lost rack's desktops on hosts of its own choice. The target was 3 s for 3,000 of them, at two or three commits and no read of the metadata for each.
**300 now take 3.0 s, where they took 12. 3,000 took 13 and 25 s, so the target is missed by far.** [The cause and its cure](slow-recovery.md) came later. [scale.md](../docs/scale.md#the-whole-site-on-one-machine) has the method.

## The benchmark hid the problem

Its desktops followed the failover, their tails were a few blocks, and a killed rack reset its connections. With tails of 10 MB and a loss of power, the same program took 3.8 s for 300 desktops that followed,
and 12.1 s for a platform that picked. Each disk moved twice, and the API took one host in a call, and two calls at a time.

My first two runs, of 16.8 and 7.8 s, had logs of half the size. A log asks for destages beyond 22% of itself, so most tails had gone before the fault. The benchmark now prints the records that takeovers found.

## What was built, and each step's figures

Each row is one run with 300 lost disks, on eight cores of a machine with a load of 20 to 70. So the times are rough, and the counts are the better evidence. Reads include about one a disk of background work.

| Program | Last write, s | Commits | Reads |
|---|---|---|---|
| Before, with a call for each host | 12.1 | 6.25 | 24.3 |
| One call with `hosts`. It is announced to every manager, awaits each host's verdict once, and reads together. Orders bring the records and the verdict. The opening reads nothing | 3.8 | 3.49 | 4.5 |
| The same with the opening's reads, and no wait for a manager that most others have lost | 3.5 | 3.22 | 6.8 |
| All of it, with records passed to the other managers, and with the quick hand-over of tails | 3.0 | 3.16 | 2.5 |

So the opening's reads were about two a disk, and passing records on saved up to two more. I did not measure the parts of the second row one by one.
In the simulator 108 disks cost exactly three commits each, and under a third of a read each beyond what 12 cost: `AttachAfterALoss`.

## 3,000 disks

Three runs of each program on 32 cores of their own, with tails of 1.8 MB, of which takeovers found a third to a half. *Waited* is how long the virtual machine's cores waited for the host's, in the whole run.

| Program | Last write, s | Commits | Reads | Others' longest wait, ms | Waited, s |
|---|---|---|---|---|---|
| Before (424612b5) | 28.9 | 6.54 | 24.9 | 139 | 1,032 |
| | Ten desktops had not written when the benchmark gave up, after 45 s or more | | | | 445 |
| | The same | | | | 858 |
| After (ce5a8ccf) | **13.5** | 6.17 | 15.7 | 90 | 32 |
| | **24.6** | 4.84 | 25.5 | 82 | 137 |
| | The call was unanswered when the run was stopped, 170 s after its start | | | | 2,020 |

The old program's runs lost far more to the host than the two that finished, so the table does not show how much was gained. No finished run had a wrong byte.

The counts say that many disks left the new path, and **I did not trace why**. The 13.5 s used 283 s of CPU: hosts 140, nodes 96, etcd 26 and managers 22. A mean claim took 0.8 and 1.5 s. My guesses, in order:

1. The failover waits one second. Claims that take longer are raced by it, and a disk that it wins moves twice.
2. One order that goes unanswered ends the command's era, and all its names are tried again.
3. A verdict lapses after 3 s, and a second try reads for itself, one record after another.

Nor do I know why exactly ten desktops stayed out, twice, with the old program. That is what one host is given. These runs came before [lost copies had their pace](a-rack-dies-in-a-storm.md), so every taken tail was destaged at once.

## Decisions

| Choice | Instead of | Why |
|---|---|---|
| The client tells every manager the names, every 300 ms | The managers' list `held_back` | That needs ids, and so etcd, whose election ends for the failover at the same moment. A repeated notice also lapses by itself |
| The verdict is a field of its own, and a lapsed one says nothing | `take_from` and `read_by_ns` | Those make the order a failover's, with strikes, and turn a lost race into a command in doubt |
| An opening uses the record in memory only if it must commit, and within 3 s of the attach | Always | The commit is its only check. And one that waits out an outage would hold the disk's lock |
| Attaches through the API are urgent | Waiting for a failover, as other calls do | Each of their rounds could wait 250 ms |

## Not built

- **The opening in the epoch's commit.** It would save one commit of three, and at 3,000 the disks are losing that path for other reasons. It also waits a second for a client, which a call for many disks starts only after its slowest: surveys were spread over 0.8 s with 300.
- **The failover taking disks with clients first.** It matters only beyond 2,048 for each manager.
- **One question about silence for all of a host's disks.** A host's new disks come from many lost hosts, so they share little. libvirt's hook still asks for each.
