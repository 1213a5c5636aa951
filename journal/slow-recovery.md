# A slow recovery stays on its path

300 lost desktops wrote again in 3.0 s, but 3,000 took [13 to 25 s](attach-is-the-takeover.md), at twice the commits and many times the reads.
**On four cores, 750 now take 4.9 s where they took 26.5, and on eight 2.7 to 3.6 s. [3,000](#3000-before-and-after) take 5.5 to 9.9.** Each figure is one run of `bench/whole-site rack-unpowered`, on a machine with a load of 40 to 95.

## The cause

One run of 3,000 disks, with tails of 1 MB, took 11.7 s, at 4.4 commits and 8.9 reads for each. Its logs give this timeline.

| Seconds after the loss, about | |
|---|---|
| 1.7 | etcd has a leader, and the hosts are silent |
| 2.3 | The first disks are claimed and surveyed |
| 3.1 | The failover's second of patience is over. It orders 1,756 disks to hosts of its own choice |
| 3.5; 5.8 | Half; 3,000 takeovers have got that far |
| 5.3 to 9.3 | The 381 disks that the failover won are moved again |
| 9.9; 11.7 | The call is answered; the last desktop has written |

So the guess was right: a fixed time turned slowness into more work, and one call waits for its slowest disk. There were more such steps.

## What changed

| Step that turned slowness into work | Now | Evidence |
|---|---|---|
| The failover waited for a command for 1 s | Each disk that leaves a lost host adds 50 ms, up to a second ahead. Failing that, it moves a disk to the command's host | 2,400 simulated disks at 770 commits a second: no failover, two commits each |
| A call was announced only once its token had been looked up, which waits for etcd's election as the failover does | It is announced meanwhile, if that manager has found the token valid before | Two of five runs had 1.35 and 1.78 takeovers for each disk. That this was why is my reading: I kept no logs of them. **It has no test**, and a token's first use still races |
| The opening was a third commit, and read first if it came 3 s after its attach | It joins the epoch's commit. Both limits count from the loop's last attach | 2.1 to 2.2 commits, with destages, and under one read |
| A host's 33rd disk woke a second loop, which connected to every log that it surveyed | A takeover may fill a loop to 64. Its few records come on the survey's connection | That loop had 23% of all samples. Hosts' CPU fell from 12.0 to 7.5 s |
| After 5 s every manager stood in for the others | Not while disks keep leaving. Nor does it list them again while its own moves run | Simulated: one order for each disk |
| An urgent request left the queue to etcd after 3 s, and its sender had to find out its fate | It stays while the queue moves | A test with slow syncs |
| A batch that timed out was sent again at the same size | The next are halved | **Not measured.** In a starved run of the whole site, 9,000 claims failed in 10 s at one manager, and its disks never all opened |

At first batches shrank whenever one took over half its timeout. A slow sync costs the same whatever it carries, so that could only have lowered the rate.

The takeover first paused before it appended the records past the mark again. Three tests failed, and rightly: those records would have waited for their copies. It now pauses after that, and not for tools.

## Measured

A quarter of the site, with tails of 1.8 MB. On four cores every server was confined to them at the moment of the loss. The site takes 2.6 when calm. The benchmark's platform now uses its token once before the loss.

| Cores | Program | Surveyed: half, 90%, last, s | Attached | Written | Commits | Reads | CPU, s |
|---|---|---|---|---|---|---|---|
| 4 | Before (1ef32688) | 4.6, 16.6, 22.4 | 25.3 | **26.5** | 7.34 | 22.1 | 101 |
| 4 | After (4c63870c) | 2.4, 2.6, 2.8 | 3.0 | **4.9** | 2.12 | 1.1 | 19 |
| 8 | The hold, and the shared commit | 2.4, 2.6, 2.7 | 2.9, 2.9 | 4.0, 3.8 | 2.2 | 1.1, 0.9 | 27, 24 |
| 8 | No second loop | 2.2, 2.3, 2.4 | 2.7 | 3.6 | 2.19 | 0.9 | 18 |
| 8 | The same, when the failover came first | | 3.4, 4.3 | 4.4, 5.0 | 3.2, 4.6 | 2.2, 4.1 | 25, 27 |
| 8 | All | 1.8, 1.9, 1.9 | 2.0 | **2.7** | 2.24 | 0.7 | 13 |

Elections differ by 0.5 s, and the last run had a short one. No byte was wrong. Reads are anyone's, from memory too, and the calm site makes 0.5 to 0.9 for each lost disk in that time. In two traced runs no lost disk had a read of its own.

**What is left** is CPU and the one call. Its answer waits for the last claim, so openings cannot overlap claims. In that gap survivors' epochs take etcd: 3,000 of their commits fell among the 1,500 of the lost disks.
A manager spends about 0.25 ms on a commit, a third of it in `malloc`. So 3,000 disks should take about 3.5 s with two managers, by arithmetic.

## Three times the site

`bench/crowd.py --hosts 1200 --nodes 120 --disks 36000 --rack 300`, on the same busy machine. Stand-ins make a takeover's two commits and nothing else, and 400 share a thread.

| | Target | Before the change to standing in; two runs | After |
|---|---|---|---|
| 9,000 lost disks are claimed, s | 5 | 11.8, 5.9 | **9.7** |
| A power cut is over, s | 20 | 61, 65 | **60** |
| The busiest manager's core: in the storm; the failover | 0.5 | 0.35, 0.45; 0.61, 0.72 | 0.35; **0.58** |

**All but the storm's are missed**, and the noise hides any gain. In the last failover managers lost their connections to stand-ins, and I did not find out why.
After the cut etcd took 9 to 15 s to answer, and the managers 7 to 12 s more, since stand-ins have no copy of the metadata. Then come 72,000 commits.
In the traced run, reads at a given revision went to etcd and took 0.5 s, probably because the follower was over 10 ms behind. That is one more step of the kind above, and is still there.

## 3,000, before and after

`bench/whole-site --tail 1 rack-unpowered` ran at 1ef32688 and c6ee119f in turn, on a 32-core virtual machine that ran nothing else. Its host kept its cores waiting in every run. Each commit used its own benchmark, and the later one's platform has used its token before the loss.

| In the order run | Before | After | Before | After | Before | After |
|---|---|---|---|---|---|---|
| Wait for cores, s, over all cores | 557 | 186 | 107 | 334 | 637 | 126 |
| The last disk is attached, s | A manager did not answer the benchmark, which ended | 7.2 | 12.9 | 4.4 | 32.0 | 4.3 |
| The last desktop has written | | 9.9 | 14.1 | 7.0 | 34.0 | 5.5 |
| Claimed and surveyed: half; 90%; the last | | 5.2; 6.6; 6.7 | | 3.3; 3.6; 4.1 | | 3.2; 3.7; 3.8 |
| Commits; reads, for each | | 3.3; 1.4 | 6.6; 10 | 2.4; 1.2 | 5.4; 28 | 2.3; 0.8 |
| CPU meanwhile, s | | 131 | 273 | 121 | 540 | 79 |

The estimate of 3.5 s was wrong. The work left is 79 to 131 s of CPU, which 32 cores need 2.5 to 4 s for, after the 2 s of silence and election. Most of it is hosts' and nodes', which a real site spreads over its machines.
