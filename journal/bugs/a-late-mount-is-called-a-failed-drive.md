# A node that waited for its log was said to have a failed drive

**Found by.** An independent test on real processes, by a model.

**How it showed.** With a blank log beside a used pool, `status` said "its drive has failed", and advised "replace the drive" or `node remove`.
Only the line of the cause had the right steps. The wait exists to save a log that is mounted late, and that advice throws away a whole pool.

**Cause.** The waiting drive reports itself as a stopped drive, and the manager had one remedy for all of those.

**Fix.** The manager knows the report by its words, `cluster::kBlankLogWords`, and gives only the drive's own advice. The node is down, and not `failed`.
A manager of 0.6.0 still gives the old advice.

**Test.** `test_a_node_waits_for_its_log_until_told_that_it_was_replaced` failed before the fix.
