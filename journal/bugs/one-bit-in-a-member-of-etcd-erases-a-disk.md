# One flipped bit in one member of etcd erased a disk

**Found by.** An independent test of the fixes, by a model, 3 times in 3.

**How it showed.** Everything was killed, and one bit of a layer's record was flipped in one member's `snap/db`. The disk then read zeros with no error,
health was `ok`, and the cleaner deleted the data within 35 s. A restart of the two sound members gave them the bit too. A damaged name was served. A member
of a restored cluster that had lost `snap/` started with no keys, and was believed.

**Cause.** etcd has checksums in its log, but none in its database, and our records have none. A manager believed the one member that it asked. And a member
that restarts gives up its data for a copy of the leader's.

**Fix.** No format changed. The members are each other's check.

- A read goes to two members at once, and counts if they agree at one revision, which is the later of theirs. A third is asked if the second fails or is 25 ms late (`cross_check.cc`).
- Managers compare revisions and whole copies at their start, after an election, after a read that differed, and every ten minutes (`comparison.cc`). A member that a majority
  contradicts twice in a row is removed. Without a majority nothing is read or committed. Until a member has been compared in the present term, a second confirms what it says of a commit.
- A member compares the others before it gives up its data. If they differ it starts from its own disk, as the third voice. A trial on a port that no manager knows first shows that the leader does not
  send it a database, which would make two of the damaged copy.
- A member that was removed, or could not compare, keeps its former data. A log without its database counts as no data. A backup is not taken from a member that is outvoted.

**Not chosen.** A checksum in each value sees no key that has vanished, and covers nothing that an earlier release wrote or rewrites. etcd's `HashKV` names no record, and
depends on how far each member has compacted. Neither was built.

**Wrong guesses.** The first remedy for a third member that is too far behind, removing the damaged one, left the sound one without a quorum, since the third still had a vote. It now gives that up first.
And a bit that flips under a running member is not seen until its next commit, which is why the finder's runs without a restart did no harm.

**Cost.** etcd answers each read twice, and three times if a commit falls between the answers, which adds a round trip. A manager that reaches only one member reads nothing. Each comparison reads all the
metadata from every member, resting three quarters of the time in a manager; a member's rejoining waits for one. The damaged member's process exits.

`bench/crowd.py` with 2,000 hosts and 60,000 disks, once each, on a machine whose other load varied from 14 to 35:

| | Before | After |
|---|---|---|
| Cores of the three members together, at 1,000 commits a second | 1.7 | 2.9 |
| Cores for each manager then | 0.46 to 0.50 | 0.61 to 0.64 |
| Making and attaching the disks, s | 26 | 40 |
| 2,000 clones, s | 0.76 | 1.14 |
| A rack's failover, s | 2.2 | 2.4 |
| From a power cut until all are served, s | 25 | 29 |

With two of three members taking 750 ms to sync, no command failed in three runs of a minute, but 15 to 27 finished, the slowest in 27 to 35 s. With 0.5.0, in one run, 30 finished, the slowest in 19 s.
With one member down and a follower taking 200 to 800 ms to sync, an independent test saw `disk create` take 1.3 to 2 times as long as with 0.5.0, and a failover up to 1.6 s longer. Nothing failed.

**Test.** `tests/cluster/test_damaged_metadata.py`, and `Copies.*` in `tests/unit/etcd/comparison_test.cc`, of which one looks for false alarms under pauses and compactions.

## Damage that most members share

That left a cluster of one, and a leader that sends its database to a member before any comparison. A model flipped one bit of a layer's *key* in a lone member, and the pool fell from 8 MiB to nothing within 50 s, with health `ok`.

**Fix.** Three parts, since a damaged key is not read as damaged: it is not read at all.

- Each value has a CRC-32C of its key, header and message. Managers add it and take it off (`checksums.cc`), so hosts and nodes of 0.6.0 never meet it.
- The comparison of whole copies now checks those, and runs for a lone member too. That finds a record under a key that nobody asks for. It also looks at 100 keys on each side of `millpond/`, since
  about a third of a key is that prefix. A key changes its meaning only when etcd starts and rebuilds its index, so a lone member's answers in a new term wait for the check.
  A finding stops every read and commit, as a dispute between members does.
- The cleaner does nothing while a record names a missing layer. That needs no checksum, and covers a record that has gone altogether.

| Option, on paper | Verdict |
|---|---|
| A checksum in a field of the message, which 0.6.0 ignores | 0.6.0 keeps unknown fields when it rewrites a record, so it would make sound ones look damaged. Binding the field to the commit's id mends that, but then damage to either id turns the check off |
| A new version, written by every role | Every writer must know the cluster's level, and a host that goes back to 0.6.0 reads nothing |
| A new version, known only to managers | Built. It is on while the cluster's own record has it, so a manager that has just started needs no level |
| Failing only the reads of the damaged record | A damaged key uncovers that record's previous value, with a sound checksum, if etcd has not compacted it. And a snapshot that vanishes is named by nothing |

Old records are rewritten once the level is 3, 60 to a commit. The first plan rewrote them all. Reading who depends on revisions showed that an owner keeps its layer's, and never reads it again, and
that the lineage's is the time of the last start. So those wait for their next change.

**Cost.** Four bytes a record. Each manager that leads the sweeps reads all records once more after its start. One flipped bit in any record of a lone member stops all commands until a restore.

**Still so.** A record that has no checksum yet is not protected. [Two other gaps](damage-that-no-second-member-shows.md) were closed later.

**Tests.** `test_damage_that_most_members_share_is_not_served`, whose four cases fail on 0.6.0, and `DamagedMetadata.*`.

## A damaged revision

A bit that flips in a record's revision under a running member makes it fail a comparison that holds for the others. They applied the commit, and its sender was told that they had not.

**Fix.** For each commit that is said to have failed, the manager reads the keys that it compares from two members, at the revision before the batch, and sees for itself that one differs.
Otherwise the commit counts as unanswered, and its sender looks for it in the history. Only commits that fail pay for this: one read.

The reverse needs the flip to give exactly the old revision that a losing commit expects. It is not checked, since that would add a read to every commit.

**Test.** `Copies.ADamagedRevisionDoesNotDenyACommit`.
