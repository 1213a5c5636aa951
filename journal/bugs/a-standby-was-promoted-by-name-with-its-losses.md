# A standby was promoted by name with its losses

**Found by** reading, by a model, after [the same fault of a tenant's promotion](a-standby-with-lost-blocks-is-promoted.md). It was part of known issue 163.

**How it showed.** `backup promote DISK` exited 0, and reads gave EIO, though the managers knew of the loss and the bucket had the point.

**Cause.** That form never read the bucket, so it never asked about losses.

**Fix.** It asks, and fetches the same point anew if the standby has lost blocks. If the bucket does not answer, the disk stays a standby and the refusal names `--as-is`. If the point is gone, it promotes what is left, and warns.

**Cost.** It waits for the managers to have read the maps, as a tenant's promotion does.

**What stays.** `--as-is` is the operator's order to do without the bucket. A loss that nobody has found could be found only by reading every standby whole, which would turn a promotion of seconds into hours. Its reads fail, and give no other bytes.

**Test.** `test_so_is_one_that_is_promoted_by_name`. My first test passed without the fix, since the follower had mended the standby meanwhile. So the command must also expect to meet the follower, and then waits for it.
