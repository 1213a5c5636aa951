# Read errors during a rebuild left empty copies that counted as whole

**Found by.** An independent test of repair, by a model.

**How it showed.** Two seconds of errors on the source gave new copies of nothing but holes, and health `ok`. The loss of the
source then lost the data.

**Cause.** With no member away, the first attempt accepted damage, and an error looked like damage. Nothing remembered the holes.

**Fix.** The manager repeats the copy for 30 s while a block cannot be read. Then the node stores what there is, with a
[flaw](../flaws.md), so that health is `degraded` and it goes on asking. If a source is to leave the group, the move does not
finish.

**Cost.** Such a group is closed for 30 s longer. A node with a lasting bad sector under the only good copy is [not drained](a-bad-sector-of-garbage-stops-a-drain.md)
while a disk needs that block.

**Test.** `tests/unit/repair/damage_test.cc`: `ReadErrorsInARebuildLeaveNoHoles`,
`ANodeThatCannotReadTheLastGoodCopyDoesNotLeave`.

**Tried or rejected.** A flag that lets the node store holes. An older manager would not set it, and would commit a group that
lacks the segment altogether. So the flag asks it to wait.
