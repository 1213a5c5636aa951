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

## Reads that are not linearizable

etcd's issue 20418 is a stale answer to a linearizable read after a pause, and Debian 12's release predates the fix. I could
not make it happen: ten minutes of three members of 3.4.23, with 280 pauses of 0.4 to 2.6 s, gave no stale answer in 20,708
reads. Its maintainers needed long simulations, so that shows little. With the simulator's store made to answer from an old
revision, three things are lost, and each now has a test:

| A stale read | Then |
|---|---|
| lacks a new disk | A node drops that disk's acknowledged log records |
| lacks a new layer | The cleaner deletes its segments |
| misses a commit whose answer was lost | The commit is taken to have failed, and its writer deletes the segments that it named |

A manager did catch most such reads, by their falling revision. It then took etcd to have been restored, stopped all deletion
and leapt every counter, which is a fault of its own.

Sending every read through the log would cost each a sync. Requiring a mended release would rule out Debian's. So only reads that
lead to a deletion pay: an empty commit first, whose revision the read must reach. etcd logs any transaction that holds a nested
one, so this needs no new message, and works through a manager of the last release. A fallen revision is confirmed the same way.

## gRPC in place of the JSON gateway

The gateway turns each request into a gRPC call to its own port, over TLS. A unary gRPC call is only an HTTP/2 POST with five bytes
in front and a status in its trailer, which libcurl can make. Cores used by three members together, under `metadata_commits`, in
three alternating runs on a machine that was busy with builds:

| Commits a second | JSON | gRPC |
|---|---|---|
| 1,500 | 1.76, 2.00, 1.71 | 1.16, 1.48, 1.45 |
| 6,000 | 2.82, 3.84, 3.49 | 2.08, 2.85, 1.88 |

So the gateway was about a quarter of etcd's work, and not most of it as I had guessed. The managers' own CPU changed by less than
the runs differ. Four times the commits cost less than twice as much, so most of the rest is for each transaction, and fewer, larger
ones are the next gain. With HTTP/2 a request that times out leaves its connection open, so we time requests ourselves and close it.

## A leader on a slow disk

With 20 IOPS under the leader, snapshots stalled for 28 s, and Raft elected nobody, since heartbeats still came. Timing a commit
through each member cannot tell whose disk it is: all wait for the leader. Each member's metrics give its own time in `fdatasync`.
They are long, so managers read them only after a slow commit, and ask the leader to hand over if its disk was slow in two trials running.

## Releases

Debian 12 has 3.4.23, and conda-forge nothing after 3.4.16. The etcd and manager tests of `tests/cluster` pass on both. Nothing newer
could be had, so what we do for 3.5 and 3.6 rests on reading, and on a test in which scripts pose as them.
