# A rebuild stops while the lost node's partner has room

**Found by.** `GroupSize.FourNodesMayBeFilledToNearlyThreeQuarters`, once packing made blocks that do not compress 0.8% larger. 21 MiB stayed unrebuilt at 72% full, where the manual allows 75%.

**Cause.** The partner cannot take the lost copies, so rebalancing moves other groups to it. But that only evened the pools out, and never let the partner pass the giver. With groups of a twelfth
of a pool it stopped after one move, and the test had passed by a hair.

**Fix.** While copies wait for room, a node that can take none of them takes all that fits from those that can, and gives them nothing. Without the second half, evening out would move the groups back.

**Test.** The same, unchanged.
