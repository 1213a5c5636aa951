# One follower of the metadata

## The problem

Each manager learnt what had changed in three ways. A `Ledger` noted the keys of its own commits, and every question about changes went to all managers, with sleeps
for late ones. If one manager was down or slow, everybody listed everything. A `Mirror` then read those keys from two members of etcd, or counted its pages there.
Meanwhile the watch for the nodes' copy brought every one of those changes anyway.

## The design

`Follower` reads all records once, and applies the watch's changes to them. `Versions` keeps them, with 32 MiB of former values and the last 320,000 changed keys.
Both are inside `WatchedStore`, below its checks and its wait for the nodes' copy, so no caller knows of them.

| A read | Is answered by |
|---|---|
| Of single keys, at the latest revision | etcd. To ask it for the revision would cost as much |
| Of ranges, at the latest revision | Memory, once etcd has named that revision |
| At a given revision, as is every read of a `Reader` but its first | Memory, with no call |
| At a revision that is not kept, or that the watch has not brought within 0.2 s, or 10 ms if it is urgent | etcd |
| Of which keys have changed | Memory |

Each rule has a test, and a break in `tests/rules/breaks/follower.toml`.

- **Rule.** Only etcd says which revision is the latest. So a read reflects every commit that was answered before it, through any manager.
- **Rule.** A change counts only if two members give it. A member with one damaged revision can skip one commit of a batch, and keep its count of revisions. The nodes' copy used to believe one.
- **Rule.** The records skip no revision. After a gap or a compaction they are read again.
- **Rule.** They go on in a new session of the watch only if etcd still has their last eight *marks*, which are puts with the random id of their commit, and tells every later change again alike.
- **Rule.** A change that fails its checksum is not served from memory. Reads then go to etcd, which reports it.
- **Rule.** A revision whose values have been forgotten is not served from memory.
- **Rule.** Nothing is served from memory once etcd is known to have gone back. The records are dropped, and read again when it is trusted.

At first a read that memory could not answer went to etcd at the revision just named. The simulator compacted that in between, and a starting node exited. It now asks for the latest again.

Whatever judges etcd still reads etcd itself: inspections, the feed's checks of the lineage, and the filling of a node's copy. The feed only shares the watch.

## Not chosen

| Option | Why not |
|---|---|
| Believe one member's watch, and read the changed keys back from two | That shows no key that the member has left out |
| Put the follower below `RebasedStore` | A recovered etcd counts from 1 again, so a revision would have two meanings |
| Read everything again in each new session | A slow member would then cost a full reading, just when etcd is slow |
| Serve the latest revision that the watch has brought | It misses commits through other managers |

## What it replaced

| Deleted | Now |
|---|---|
| `Ledger`, and managers' questions to each other | `Versions::changed_keys`. A manager of 0.8.4 gets no answer in an upgrade, and lists in full, as it does when a peer is down |
| `RecentRecords`, and the call that shared it | Hosts' commits are checked against the follower's records |
| `Mirror` | Listings are pages of the follower's |

The census of `status`, the images' upkeep, the trash and erasures poll at the revision of the last inspection, and so cost etcd nothing.
The reaper does not, since it counts its looks, and those must fail while etcd is away.

## Measured

Cores of three managers and three members, beside three nodes and three idle hosts, over 15 s. The machine's load was over 100, and each figure is one run. Equal runs differed by a tenth.

| | Managers | etcd | In all |
|---|---|---|---|
| Before, 45 s after the last write | 0.047 | 0.106 | 0.153 |
| After | 0.045 | 0.095 | 0.139 |
| etcd with its managers paused | | 0.044 | |
| The same with `GOMAXPROCS` of 2 or 1, not 4. Not kept: see [control-plane.md](control-plane.md) | | 0.029, 0.031 | |

**The target of 0.1 is missed**, and a storm was not measured. My guess that the follower would halve etcd's work was wrong for an idle cluster: nearly all its reads are a reader's first,
and the follower alone showed no gain beyond the noise. Before, 5 s after the last write, the managers sent 25 transactions a second:

| A second | Whose | Now |
|---|---|---|
| 3 | Inspections | The same |
| 3 | Each drive's look at the lineage | The same |
| 3 | The census of `status` | None |
| 5 | The cleaners, with their empty commits | No second reads |
| 2.2 | Images, trash and erasures | None |
| 3 | The reaper and schedules | No second reads |
| 6 | The rest, mostly hosts' and the roster's | Fewer second reads |

Each costs about 3 ms in all. etcd's own heartbeats and the managers' timers leave room for nine at most.

### Polls that share the inspection

A read at leisure of the lineage alone now waits for the manager's next inspection, and gets that answer. It was asked of etcd after the read came, so it is as good as its own.
Drives and a quiet cleaner poll so, and a drive gives that up for a look that is awaited. The reaper, the timetable and the roster read nothing from etcd while they have nothing to do.
Measured as above, 50 s after the last command, once each: managers 0.039 and etcd 0.080 before, **0.031 and 0.052 after**. A storm is still not measured.

The shift in time showed two older faults. A test of the nodes' copy passed only because no drive looked in its half second. And `status` called a key's replacement done between a disk's last destage and the cleaner's next census.

## Tried on real processes

By a model that did not write it, once each, with three managers and three members, at a load of about 100. A disk was made or removed through one manager, and then listed through another. No listing was out of date.

| Trial | Slowest |
|---|---|
| Each member paused in turn; then random pauses of up to 0.4 s | 4.5 s for four commands, just after a member woke; 1.9 s |
| A manager paused through 100 MB of changes, without and with a compaction | 4.3 s and 0.7 s for its first listing |
| All managers started on 9,000 clones and 40,000 other records | 3.5 s for the first listing. Each had at most 140 MB |
| The same on 4,000 records of 16 kB, the bytes of a full audit log | A manager peaked at 640 MB, and a member at 2.1 GB. With pages of 250 records, 390 MB and 1.5 GB. Not changed, since the comparison of members reads 4,000 too |
| One, two and three managers of this version among those of 0.8.4 | 0.9 s for four commands |

Reading found one bug. A new session compared only puts, so it missed that etcd had lost an erasure, or a put and its erasure.
Comparing what the last revision had erased left two holes: another erasure before the same last one, and records that were read in full at an erasure.
Counting etcd's keys would miss one erasure in place of another. So what follows the last mark is now replayed, and records whose last changes were never seen are read again.
They are then read at the next mark, since the latest revision of an idle cluster may always be the erasure of a ticket. That costs one more reading, in a start that falls on an erasure.

## Next

1. `Roster` and `Bulletin` still count keys to find erasures, though now in memory. They should use `Reader::follow`. `takeover_reads` could go, since hosts' later reads no longer reach etcd.
2. Measure a storm, which now has six streams of changes in place of three, and a large site. Each manager there reads every record at its start, 4,000 at a time, and keeps the audit log and boot sets too.
3. Every manager still sends each change to each holder.
