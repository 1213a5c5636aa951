# A forced attach succeeded and left the old VM its hold

**Found by** the simulator, once its tunnelled guests were judged like the others.

**Cause.** The holds on the old owner are taken by the new one's claim. If the disk was already on its way there, the order shared that claim, which took none.

**Fix.** The command reads the record after its order, and goes round again if a hold that it saw still lives on another host.

**Test.** Force.AnAttachTakesTheHoldThoughTheDiskIsOnItsWayAlready, in tests/unit/host.

**Rejected.** Taking those holds in the command's last commit: their client may have fetched the disk back by then, and would go on writing with none.
