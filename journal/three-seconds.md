# Where a lost rack's seconds go

**3,000 lost desktops still miss the 3 s, and these changes did not bring them nearer.** At 36,000 disks the failover and the power cut now meet their targets. Most of that came from measuring on idle cores, and from mending the benchmark.

## 3,000 desktops

`bench/whole-site --tail 1 rack-unpowered`, in turn, on a 32-core virtual machine that ran nothing else. No byte was wrong.

| In the order run | a5f6fa75 | 6e0c086e | a5f6fa75 | 6e0c086e | a5f6fa75 | 6e0c086e |
|---|---|---|---|---|---|---|
| The hypervisor kept cores waiting, s | 1 | 2 | 88 | 50 | 45 | 59 |
| Surveyed: the first; the last, s | 2.1; 3.1 | 2.9; 4.3 | 2.4; 3.8 | 3.0; 4.1 | 2.0; 3.5 | 4.1; 4.7 |
| Attached | 3.4 | 5.0 | 5.0 | 6.6 | 4.0 | 7.4 |
| Written | **4.0** | **5.8** | **6.6** | **8.6** | **5.2** | **8.7** |
| Commits; anyone's reads, for each | 2.1; 0.7 | 4.3; 1.4 | 2.9; 1.3 | 4.5; 2.0 | 2.3; 1.1 | 4.3; 1.6 |
| The others' longest wait, ms | 33 | 40 | 115 | 71 | 129 | 56 |

The calm site makes about 0.4 of those reads in 4 s.

**The floor.** Silence is found after 1.6 to 1.75 s, and the election mostly ends sooner. Claims and openings are 6,000 commits, in two waves with the call's answer between them.
Three managers made about 4,000 commits a second in a power cut on eight cores, with full threads. At that rate the floor is about 3.2 s, and survivors add up to 12,000 commits. Managers' CPU is the limit: about 0.7 ms for each commit, summed over them.
A third of that is `malloc`, and about a fifth the cleaner's census. With tcmalloc preloaded, one power cut cost them a third less. It was not kept, since it is one more dependency.

**The changes made it worse.** The failover leaves disks to a command for one second. At 6e0c086e the command missed that in all three runs, and each disk took two commits more.
One trace showed it reading its records from etcd for 1.06 s. They now come from memory, in 0.14 to 0.28 s. And 6e0c086e is reverted: my guess is that it let survivors' commits fill the managers' threads before the first claim.
Both were tried only on eight cores, with `--size 0.2 --disks-per-host 150 --tail 0`. **The final code has not run at full size.**

| On eight cores | Written, s | Commits |
|---|---|---|
| Before the changes | 8.1 | 3.0 |
| With all of them | 9.7 | 4.1 |
| And records from memory | 9.8, 8.1 | 3.5, 3.6 |
| And without 6e0c086e, as now | 8.5, 7.5 | 3.3, 2.8 |

Next: let a large attach begin the rush when it is announced, and lengthen the failover's second for it. Storing the call's answer took up to 0.9 s.

## The changes

None was timed by itself.

| Change | Evidence |
|---|---|
| A call's token is looked up urgently | It was an ordinary commit, in the queue of all survivors' epochs |
| Ordinary commits go 16 at a time for the first 3 s of a rush | By arithmetic they had a quarter of all commits |
| A takeover waits for its client 1 ms longer for each name of its command | In the simulator one host's 280 claims came first, and each then cost a third commit. I first blamed the host's loops, wrongly |
| An urgent read waits 0.2 s for a watch that brings changes | It went to etcd after 10 ms, just when that was busy |
| All records are read a folder at a time | etcd walks its index to a range's end: 18 times all keys, and now under 7 |
| A member that has its turn answers for 0.3 s more | The second read its database only after the first, 3 s later |
| Reverted, 307df4e9: a commit is confirmed at its own revision | It saved a read in 9 of 66 batches |
| Reverted, 6e0c086e: no commit is confirmed for an election alone | Confirming was half of a commit's time. See above |

## 36,000 disks

`bench/crowd.py --hosts 1200 --nodes 120 --disks 36000 --rack 300`, three runs of 6e0c086e on the same machine. The older code was not run there.

| | Target | Measured |
|---|---|---|
| 9,000 lost disks are claimed, s | 5 | 3.3, 3.4, 3.5 |
| A power cut is over, s | 20 | 17.5, 17.0, 16.8 |
| The busiest manager's core: in the storm; the failover | 0.5 | 0.33 to 0.44; **0.73 to 0.75** |

A failover fills the managers' threads until it is over, so a quicker one is no less busy.
On eight cores the older power cut took 47 s. Members started for 7 s, and managers checked them for 3.5. The benchmark's own `start-without` took 10, the commits 20, and its `status` 6. Stand-ins now need neither command.

## A rack that returns

In one run of `bench/whole-site --size 0.2 --disks-per-host 5 comeback` the last host moved after 89 s. The rack then had 17% of hosts' first choices, not 25%: moves end once no log is a fifth over the mean.

## The older followers stay

I read them, and none is only a cache. `Roster` must be read while the watch is stuck, `takeover_reads` saves hosts their round trips, and `CloneCount` is an index. Boot sets are asked for at revisions that the follower may have forgotten.
