# One zeroed page in one member kept etcd from starting

**Found by** an independent test of damage to etcd, by a model. Release 0.5.0 does the same.

**How it showed.** After a power cut, a page of one member's `snap/db` was zeroed. etcd panicked on it at every start, a second member ran alone, and the third waited for ever. No disk opened.

**Cause.** The roll call ranked members by their logs and then by name, so it chose the same two each time.

**Fix.** A member counts its starts since it last served, in the file `member/starts`, and says so in the roll call. Among equal logs, the one with fewer goes first. Any order of equal logs is as safe
as that of their names. If either of two members is of an earlier release, both use the names.

**Not chosen.** Letting a member with an equal log start too, after a wait. All three could then run from their disks, and the two with the worse log could elect a leader.

**With the longer log.** That did not help if the damaged member's log was longer than the third's, and must not: if the second member's disk is an old copy, only the damaged member has the last commits.
But its log has checksums, and a database holds only committed entries. So a member that has started in vain, and whose pages cannot be walked, now fetches the database of a waiting member that is behind it. etcd applies the rest of the log to that.

**Still so.** etcd keeps about 5,000 entries. If the waiting member is further behind, or is empty, the crashes go on until `start-without`. So they do for damage that leaves the pages' structure whole.

**Test.** `test_two_members_start_though_etcd_crashes_on_the_database_of_the_first`. Each of its cases failed without its fix.

**A fault of the fix.** An independent test, by a model, mixed one member of 0.5.0 with four new ones and cut the power twice. The old one breaks ties by name, so the order had a cycle, and nobody started in 4 of 5 runs.
Upgrading that member cures it, and three members cannot form such a cycle, by reading. Breaking ties by name while any answer lacks the count should mend it. That was not tried, and has no test.
