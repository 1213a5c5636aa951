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
- **Rule.** They go on in a new session of the watch only if etcd still has their last eight puts, at their revision. Each value has the random id of its commit.
- **Rule.** A change that fails its checksum is not served from memory. Reads then go to etcd, which reports it.
- **Rule.** A revision whose values have been forgotten is not served from memory.
- **Rule.** Nothing is served from memory once etcd is known to have gone back. The records are dropped, and read again when it is trusted.

Whatever judges etcd still reads etcd itself: inspections, the feed's checks of the lineage, and the filling of a node's copy. The feed only shares the watch.

## Not chosen

| Option | Why not |
|---|---|
| Believe one member's watch, and read the changed keys back from two | That shows no key that the member has left out |
| Put the follower below `RebasedStore` | A recovered etcd counts from 1 again, so a revision would have two meanings |
| Read everything again in each new session | A slow member would then cost a full reading, just when etcd is slow |
| Serve the latest revision that the watch has brought | It misses commits through other managers |

