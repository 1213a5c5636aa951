# A node that had run without its pool passed for having nothing more

**Found by.** An independent test of [the cure for power cuts](a-power-cut-that-kills-a-node-needs-an-operator.md), by a model. 0.8.1 has both faults too.

**How it showed.** After a power cut one node was on an old copy, and its partner started without its pool. Disks gave EIO, and health was `ok`.
In another run a patch had rotted, and its other holder came late and without its pool. Destage gave the patch up, and its sectors were lost for good.

**Cause.** A blank member counted as compared, so nobody read the maps. And a node that had been heard no longer counted as one that may have a copy.

**Fix.** When a blank pool is filled from a partner that may be old, the managers read all maps, and the node is compared again after each start.
A patch that such a node may have is given up only by `disk accept-loss`.

**Cost.** A reading of the maps. In such a group, a patch that is really lost stops its disk's destage until an operator acts.

**Tests.** `FatalPowerCut.WhatAnOldPoolAndABlankOneBothLackIsReported` and `AbsentPatches.AreKeptThoughALateNodeFirstComesWithoutItsPool`.
