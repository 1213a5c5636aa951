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

**Still so.** Damage is served if most members share it: in a cluster of one, or if the leader sends its database to a running member that has fallen 5,000 entries behind before any comparison, or to
one that an earlier release starts. Managers of earlier releases check nothing. Damage to a record's revision under a running member can make it misreport one commit before the next comparison.

**Test.** `tests/cluster/test_damaged_metadata.py`, and `Copies.*` in `tests/unit/etcd/comparison_test.cc`, of which one looks for false alarms under pauses and compactions.
`test_damage_that_most_members_share_is_not_served` is expected to fail.
