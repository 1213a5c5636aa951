# A lag counted from a point that was gone

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `backup rm alice --all`, `disk info` still gave a lag of seconds, and no alert could fire for a period.

**Cause.** The lag came from the last backup that had finished, and `backup rm` tells no cluster.

**Fix.** A manager compares each disk's last backup with a listing of `points/`, and records the time of the newest point that is left.

**Options.** `backup rm` could tell its cluster, but it may run anywhere, and objects are also lost.

**Cost.** One request for each thousand records, every 10 s at most, and for at most a thirtieth of the time. The lag is wrong until then.

**Test.** `test_a_lag_counts_from_the_newest_point_that_is_left`.
