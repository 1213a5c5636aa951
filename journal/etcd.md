# Talking to etcd

## Batching

One commit at a time, three members on one busy 32-core machine take 301 a second. Ten sites need about
2,000 (arithmetic: 120,000 disks, a destage a minute each). So commits that wait together go as nested
transactions of one request, with three requests in flight. One run of `io_bench etcd`, each commit comparing
and rewriting two records of 300 bytes:

| At once | Commits a second | p50 | Our CPU for each | Reads a second |
|---|---|---|---|---|
| 1 | 301 | 3.2 ms | 389 µs | 484 |
| 30 | 2,537 | 12 ms | 50 µs | 5,031 |
| 1,000 | 8,583 | 111 ms | 43 µs | 26,650 |

etcd evaluates all nested compares before it applies any write, so two commits that each write what the other
compares would both succeed in one batch. A commit therefore never joins a batch that writes one of its
keys, or compares one that it writes. Sharing a key that both only compare is safe, and is what lets 2,000
clones of one snapshot go together.

## Members that return

Comparing a member's disk with the others cannot show that it is current: an old copy looks like a member
that was merely away, though it has forgotten what it acknowledged. The only safe test is not to trust the
disk, so a member rejoins as a new learner at every start at which the others have a quorum. The price is a
copy of the database at each restart.

The first test of this hung. It promoted a learner, killed all three members a moment later and wiped one, and
the other two never elected a leader. Their logs showed one of them applying the earlier removal only after
its restart: a member syncs its commit index only along with a later entry, so it had come back with an old
list of voters. A start now ends by writing an empty entry through every member.

## Old disks with no quorum

That left a hole. Members 0 and 1 hold a commit, all stop, 0 is put back to an old copy, and 0 and 2 elect a
leader without it. `Members.AnOldDiskOutvotesNoCommit` stages this with the copy taken while 2 is down. Then 0
and 2 hold exactly what they would if the commit had never been made, so no comparison between the two, and
nothing that 2 remembers, can show it. Only the third member knows.

| Option | Verdict |
|---|---|
| Members note a counter for each other, and compare at a start | Misses every copy taken since the two last spoke |
| Tell a copied directory by its inodes and change times | Misses snapshots of a volume or a machine |
| Wait for the third for a while, then go on | Loses the commit whenever it is late |
| Remove a member that is away, so that the other two each hold everything | Does nothing for a power cut, and the removed one can no longer make a quorum |
| Wait for all, and start the best logs first | Built. The others were rejected on paper |

Waiting for all is not enough by itself, since the old disk and the laggard could still elect first. So the
members compare the last entries of their logs, read from etcd's files, and only a majority starts. A member
that is already running needs no comparing: it counts as one of that majority, and the best of the waiting ones
completes it.

The price is availability. Two sound members no longer restart without the third, unless an operator says so.
We took it because the loss was silent, and the wait is loud and ends with one command.

## A join that fails

The independent check once saw a new learner exit: etcd asks its peers for the list of members a single time.
`millpond etcd` becomes etcd, so that signals reach the member, and nothing was left to try again. The join now
runs in a child, which is killed as soon as it has a log. With a log, etcd asks nobody.
