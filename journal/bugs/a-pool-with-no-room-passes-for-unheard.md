# A pool with no room at all passed for one that had not reported

**Found by** a review of the known issues, by a model, in the simulator.

**How it showed.** One of three nodes was down, and another's file system had no room for even one block of its pool. A write had no answer a minute after the repair delay, and `status` did not say that writes wait.

**Cause.** That pool reported a capacity of zero, which in a view means "not heard yet". So only one node counted as taking writes, and with so few the room is unknown.
Hosts then keep their last allowance and refuse nothing, and `status` is silent on room.

**Fix.** A pool reports at least one block. It is then full like any other: the write waits, `status` says so, and ENOSPC follows the repair delay.

**Not done.** Telling the two zeros apart where views are read. Six places read it, in admission, placement and repair.

**Cost.** None. A node of an older release still reports zero.

**Test.** `TrueRoom.AWriteIsAnsweredThoughOneOfTheOtherPoolsHasNoRoomAtAll`, which was an expected failure. It was not tried on real processes.
