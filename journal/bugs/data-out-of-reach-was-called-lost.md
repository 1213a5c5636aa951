# Data that was out of reach was called lost

**Found by** an independent test with a checked record, by a model.

**How it showed.** After a power cut, the first node back had been rebuilt elsewhere earlier. `status` said that ten disks had lost data, until the others were up.

**Cause.** Former members of a group are listed too, and any one answer counted as the group's.

**Fix.** A segment that nobody lists is missing only if every member that has not been removed has answered. Otherwise it is out of reach.

**Cost.** A true loss is named only once a dead member has been replaced or removed.

**Test.** `MissingSegments.AreNotLostWhileAMemberOfTheirGroupHasNotAnswered`.
