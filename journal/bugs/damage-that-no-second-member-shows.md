# Damage that no second member of etcd showed was served

**Found by.** Reading, as what was left of [one flipped bit](one-bit-in-a-member-of-etcd-erases-a-disk.md). Both cases were then staged.

## A key that most members have damaged

**How it showed.** The record read as absent, from two members, until the comparison in the background ended.

**Fix.** An answer counts only if one of the two members that gave it has had its whole copy held against the checksums since its process started (`first_check.cc`).

**Not chosen.** Waiting for the comparison in each term. It rests three quarters of the time and waits 5 s for a frozen member, and every failover with an election would wait for it. A new term now costs one look at a member's metrics, for its start time.

**Cost.** A manager reads all records once more at its start, and after most members restart, before it serves.

**A fault of the fix.** On an overloaded machine the new connection for the metrics timed out, and that failed a commit in a test. Any failure at one of the two members now leaves the check to the other (`Copies.TheFirstCheckPassesOverOneThatFallsSilent`).

## A lone member's revisions and erasures

**How it showed.** A flipped bit in a record's revision passed. One in the key of an erasure brings the record back, with a sound checksum.

**Fix.** etcd's file has each revision twice, and has no erasure of a key that it lacks. Its API shows neither, so the check of a lone member fetches the file and walks it (`database.cc`). Only a key's last change counts, since damage to history harms nothing.

**Not chosen.** A digest of all keys, kept with each commit: every commit would then contend for one record.

**Cost.** A manager holds a copy of that file in memory for a moment, at its start and every ten minutes.

**What is left.** An operator's own etcd of one member is not checked so, since its file may be mostly other programs'. A revision that flips under a running member is served until the next check.

**Tests.** `Copies.AKeyThatIsDamagedInAllIsNeverCalledAbsent`, `ALoneOnesRevisionsAndErasuresAreChecked` and `ASoundLoneOnePassesThoughItIsCompacted`, and `test_a_damaged_revision_in_a_lone_member_is_noticed`.
