# `check` called sound data out of reach while pools were slow to take writes

**Found by.** An independent test of set-up and operation, by a model.

**How it showed.** With `destage_limit = "1M"` and busy guests, `check` exited 1: "no answer within 10000 ms".

**Cause.** A pool listed a group only after its queued writes were done, and callers gave it 10 s. The wait is for repair, which calls a copy whole on the strength of the list.

**Fix.** A list that is asked for with `copies_nothing` does not wait: what is still being written cannot have been committed. The cleaner and the maps' audit set that
already, and the scrub now does.

**Cost.** The cleaner may see a segment one listing later. `AListingWaitsForAcceptedWrites` asked as the cleaner does, and now asks as repair does.

**Test.** `tests/unit/repair/damage_test.cc`: `CheckOutwaitsAPoolThatIsBehind`.

**Rejected.** Asking again while the node answers pings: each new call waits for a new queue, so it might never end.
