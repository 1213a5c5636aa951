# A manager that stood in moved a held-back disk first, and one more host died

**Found by** `Failover.ManagersThatRestartGoOnHoldingBackSuchADisk`, when the records' checksums changed what its seed draws. A model's first guess, that rewriting `owned/` had reset the count, was wrong: the test failed without that too.

**Cause,** from its log. Every manager recalls the same end of a hold. The disk's own manager looks only every few seconds by then, and another looked first. That move killed a host, which the disk's own manager
did not count, so it moved the disk again at once.

**Fix.** A stand-in leaves a disk with strikes alone until its own manager has had time for a look after the hold.

**Cost.** 15 s more for such a disk, if its own manager is up and cannot move it.
