# A lost rack's attach goes first

**The failover now seldom overtakes the platform's call, but 3,000 desktops have not been seen to meet the 3 s.** The best run took 3.7 s. This follows [the last attempt](three-seconds.md).

## Measured

`bench/whole-site --size 0.2 --disks-per-host 150 --tail 0 rack-unpowered` on eight cores of a machine whose load was 60 to 90. Desktops made a fifth of their usual requests, and the platform's token had never been used.
Old is d517da58. New also has [tcmalloc](allocator.md), and the last two pairs have other work of the day. The first three lack a6684d8a. No byte was wrong.

| Pairs, in the order run | New | Old | New | Old | New | Old | New | Old | New | Old |
|---|---|---|---|---|---|---|---|---|---|---|
| The last has written, s | 3.7 | 23.8 | 4.5 | 4.6 | 3.7 | 8.1 | 8.0 | 32.4 | 5.6 | 12.1 |
| Commits for each lost disk | 2.1 | 5.3 | 2.5 | 2.0 | 2.1 | 4.1 | 2.8 | 6.8 | 2.1 | 3.8 |
| Managers' CPU for each, ms, with all their other work | 1.1 | 6.2 | 1.5 | 2.0 | 1.1 | 3.1 | 1.7 | 8.6 | 1.4 | 3.3 |
| The failover moved disks | No | Yes | Three hosts' | No | No | Yes | No | Yes | No | Yes |

With a token that was known, the old code took 5.7 s in one run, and 9.6 at the usual rate of requests. One build's times differ severalfold, so only the counts tell the changes apart.

| Change | What it did by itself |
|---|---|
| 0bca9386: the manager that carries an attach out says which disks it is taking | In the simulator no disk is overtaken at five commits a second. `HoldsNoDiskUpForATrickleOfOthers` takes at most 2.63 s on 30 seeds, not 2.96, since a trickle buys no time any more |
| 6e7d2a78, a6684d8a: a token's first use is announced from the managers' memory | The first of them waited 0.3 s for the lost manager, and so lost the race once, above |
| 90b79e7d: a long answer is compressed | One commit, not three of 735 KB. Those took 0.1 to 0.3 s |
| 2262e402, with the next: survivors' epochs wait while their host takes lost disks | Puts of disks' records until the last write: 7,200 and 7,800, against 9,900 to 11,300. 6,000 are needed. A third run had 14,000, since its call was late and the failover came first. The times were no better: 5.7, 9.0 and 4.4 s against 5.2, 5.6 and 4.9 |
| d89e7e2f: no commit is confirmed for an election alone | This is 6e0c086e again. It saves two or three reads for each batch |
| 74d39806: [a member that had no leader is asked again](bugs/a-read-waits-for-etcds-dead-leader.md) | No unconfirmed read in the logs of the runs that I looked at since |

**What it costs.** A host that takes lost disks restores its other disks' copies up to 4 s later, or a sixth of the repair delay if that is less. A command whose orders are stuck holds the failover for 3 s, not 1.
While a manager of 0.9.0 carries the command out, only the old second holds.

## What stands in the way

One traced run of 3.8 s, with the first change above and tcmalloc:

| Until, s | |
|---|---|
| 1.45 | etcd has a leader |
| 1.64 | The token, the key and the names are read, and the hosts are silent |
| 1.74 | The orders' records are read |
| 2.85 | 3,000 claims and surveys. The command's manager uses 60 to 85% of its thread |
| 2.96 | The answer is stored |
| 3.82 | 3,000 openings and first writes |

The eight cores were four fifths full in both waves, and hosts used the most. No function of the managers has a tenth of their time, beside the allocator. The census has under a twentieth.

**On starved cores it still collapses.** Two runs of the new code took 36 and 40 s, with 5 commits for each disk, and a third was stopped unfinished. They shared their cores with builds. The old code did the same above.
I did not trace it. My guess is that verdicts lapse in the hosts' queues, so that each disk is read and ordered again by itself.

## Not built

| Idea | Why not |
|---|---|
| Claim and opening in one commit | The call's answer must rest on a committed attachment, and the opening commits which process has it. The client comes between the two |
| Fences and surveys during the silence | A fence needs the new term. One without a claim would stop a host that turns out to be alive |
| One commit for a host's disks | Managers already put about 120 in each transaction. etcd's cost is for each key, and a claim has five either way |
| Holding survivors' commits at the managers | Tried only as a patch of ten lines, with no gain that the noise would show. Each held commit keeps its disk's lock, and one of its host's few calls |
| A quicker key exchange with etcd | New connections took a twentieth of the managers' time, but only since that machine's OpenSSL puts P-384 first |
