# A manager's restart forgets that a disk's hosts keep dying

Open. No disk is known that crashes a host, so the test kills them.

**Found by** a model's reading of the project's notes, and shown by an independent test of cleaning and room, by a model.

**How it showed.** After three hosts had died on taking a disk, the manager was restarted. It gave the disk to a fourth 4 s after the last death, and not after 10 to 20.

**Cause.** The count is only in the manager's memory. Each restart can cost two more hosts.

**Not built.** The takeover's own commit cannot carry the count, since the host may die before it. The manager would have to commit before each order of a failover, or
keep a new kind of record for disks that it holds back.

**Test.** `Failover.ManagersThatRestartGoOnHoldingBackSuchADisk` is expected to fail.
