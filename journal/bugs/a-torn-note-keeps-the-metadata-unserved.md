# A torn note and one dead node keep the metadata unserved

**Open.**

**Found by.** The simulator: seed 9007086, of 10,000 new ones at ae211bd6.

**How it showed.** A power cut killed one node of four. Nothing opened again without `metadata trust`.

**Cause.** The cut came 2 ms after a commit, and one drive of another node came back with no note of the metadata. A note is rewritten in place, and the simulator turns a sector in flight to garbage.
[A starting manager](old-metadata-is-served-until-a-late-node-starts.md) then had two failure domains that might have known of a later commit.

**Not a fix.** Counting a damaged note as an answer. A rotten note may have been the only living evidence that etcd went back, and it looks like a torn one.

**What would be.** Two notes, written in turn. That needs a second block in the pool's format, and was not built.

**Test.** `PutBackMetadata.ShouldNotBeSuspectedIfAPowerCutKillsANodeAndTearsAnothersNote`, expected to fail.
