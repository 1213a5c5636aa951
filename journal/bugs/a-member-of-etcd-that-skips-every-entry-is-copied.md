# A member of etcd that skipped every entry was copied over the sound ones

**Found by** an independent test of [the comparison of members](one-bit-in-a-member-of-etcd-erases-a-disk.md), by a model.

**How it showed.** After a power cut, one high bit of `consistent_index` was flipped in one member's `snap/db`. That member voted, led and answered reads, but applied nothing.
Health was `ok`, and a backup lacked everything since the cut. Once it led, each sound member that restarted took its database, and confirmed commits were lost.

**Cause.** A comparison called the roll with an empty commit. This member answers none, so it was left out as absent, and a member that rejoined gave up comparing after 10 s.

**Fix.** The roll is called with a read as well. A member that answers only that is compared by the revisions of its reads, and is outvoted once it gives a lower one than the others gave
before, twice in a row. While there has been no commit since the damage, nothing differs. A manager then compares again later. A member that wants to rejoin makes a revision, with a key outside
the metadata, and takes no copy until both others answer commits.

**Not chosen.** Taking a member for damaged because its commit times out and its read does not. A slow drive or a change of leader can do that to a sound one.

**Cost.** One more empty read of each member in a comparison. This damage takes 5 s to find, since the commit must time out.

**Test.** `test_a_leader_that_skips_every_entry_is_outvoted_and_not_copied`, which failed without the fix.
