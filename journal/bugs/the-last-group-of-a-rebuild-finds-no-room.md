# The last group of a rebuild found no room, though the pool had enough

**Found by.** `GroupSize.FourNodesMayBeFilledToNearlyThreeQuarters`, once other changes had shifted the order of its events.

**How it showed.** 3.6 MiB stayed with one copy for good. Their node had 5.9 MiB free, and the other two 2.2 MiB together.

**Cause.** Room on the survivor is put to use by moving other groups there, whole. The smallest that it was not in had 6.1 MiB.

**Fix.** The cleaner then moves a part of such a group, as far as the rebuild lacks room.

**Cost.** It writes both copies of what it moves.

**Test.** `Surplus.HasAGroupOfTheOtherNodesIfTheRoomIsOnTheSurvivor`.
