# An unforced `node remove` gave up the last good copy of a block

**Found by.** An independent test of large clusters, by a model.

**How it showed.** `status` said that a node's copies had bad blocks. Its stopped partner was removed with exit 0, and the read then gave EIO.

**Cause.** A partner counted as a whole copy if it was up and had been compared. Its report of flaws was not asked.

**Fix.** One with flaws in a group is no whole copy of it. A flaw that the removed node could not have mended needs `--force` too, since nobody can tell while that node is down.

**Test.** `Parting.APartnerWithBadBlocksIsNoWholeCopy`.
