# Guests got ENOSPC in a pool that was 0% full

**Found by.** An independent check of clients' histories, by a model.

**How it showed.** 120 quiet disks each rewrote one place with data that packs well. From the 88th on, writes were refused for 45 s.

**Cause.** The logs' debt to the pool counts every live record at its full size, overwritten or not, and nothing turned a want of
room into a destage.

**Fix.** It was gone before it was worked on: a debt that takes most of the room has every disk destage within 5 s, and writes wait
while it is over a sixth of the pool. See [log-debt](../log-debt.md). The tester's script passes on that code.

**Test.** `LongLogs.TakeNoRoomFromGuestsInAHalfEmptyPoolThatHasLostANode` and
`TurnstileTest.WritesWaitOutALargeDebtUnlessThePoolIsFullWithoutIt`.
