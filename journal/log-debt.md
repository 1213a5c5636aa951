# ENOSPC in a half-empty pool

## The problem

In a [run of the site](scale-runs.md) guests got ENOSPC 47 s in, after a node was lost. Once all was destaged the pools were 57% full.

## The cause

I suspected the room promised to the rebuild, but no rebuild begins within 75 s, and one node in 32 is 3%. The margins and reserves come to 6%. That leaves
the logs' debt, which is an upper bound: a block counts each time that it is written, a sector counts as a block, a hedged write counts one and a half times,
and a batch counts twice until it is committed. A log asks for nothing to be destaged until it is 22% full, and those logs were as large as the pools. Nothing
else asked either, because the pool's room was no reason to destage. So the guard waited 3 s for room that nobody was making.

That run's debt was not recorded, so this is inferred. The same fault appears in the simulator: with 12 MiB in pools of 32 MiB and a node lost, twelve
disks that each rewrite one sector were refused after 235 writes each.

## Options

| Option | |
|---|---|
| Count exactly | Not built. A node would need an index of every block in its log, and still would not know what a batch in flight has stored |
| Count less than the bound | No. An acknowledged write could then find no room |
| Never refuse while anything is owed | Not built. One disk whose log cannot be destaged would turn a full pool's ENOSPC into a wait without end |
| **Pay the debt early, and refuse only if it is small** | Below |

Disks destage within 5 s once the debt is more than the slack, and over 1/32 of the pool. Without that floor, a pool that the cleaner keeps just short of
full would have every disk commit all the time. Writes wait without limit while the debt is over a sixth of the pool, unless there would be no room without it.
So by arithmetic a refusal needs a large pool to be about three quarters full even if no destage is getting through, and nine tenths if it is.
