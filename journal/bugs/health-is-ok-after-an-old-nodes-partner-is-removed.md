# Health was `ok` after the partner of an old node was removed

**Found by.** An independent test of the fixes for power cuts, by a model.

**How it showed.** After a power cut one node was on an old copy, and its partner was wholly blank or removed by force. Up to 9 of 12 disks gave EIO, and health stayed `ok` until a `check`. The loss takes two faults. The bug is the answer.

**Cause.** Managers read the maps when a group is rebuilt without a node that may return, or onto a blank pool. A node that is no longer registered was neither.

**Fix.** Rebuilding from unverified survivors past such a node also has the maps read.

**Test.** `FatalPowerCut.WhatAnOldPoolLacksIsReportedOnceItsPartnerIsRemoved`. Its first version looked for the wrong words, and so failed with and without the fix.
