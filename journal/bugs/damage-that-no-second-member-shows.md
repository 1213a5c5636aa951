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

## A revision that flips under a running lone member

**How it showed.** Until the next check, up to ten minutes later, it was served. A lowered one hid its record from a listing of changes, and let in a commit that was based on the version before. An operator's own etcd was never checked.

**Fix.** etcd finds a record through an index in memory, which the flip does not reach. So the first time that a manager meets a version, it reads the key at that revision and at the one before (`revision_check.cc`).
If those are compacted, it checks the file again. It picks the changed records of a listing itself, and reads what a commit compares before it sends it. An operator's own etcd is treated likewise.

**Not chosen.** A watch, for an operator's etcd. Its events about the past come from the same file, and it shows no erasure that has lost its mark.

**Cost.** With a lone member only: a read before each batch of commits, and listings of changes carry every record. Neither was measured.

**What is left.** An operator's lone member that refuses to give its file, or whose file has over 512 MiB, which a manager would have to hold twice over. The manager logs that. And a flip in the moment between that read and its commit.

**Tests.** `Copies.AKeyThatIsDamagedInAllIsNeverCalledAbsent`, `ALoneOnesRevisionsAndErasuresAreChecked` and `ASoundLoneOnePassesThoughItIsCompacted`, `LoneRevision.*` and `test_a_damaged_revision_in_a_lone_member_is_noticed`.
