# A manager's restart forgot that a disk's hosts keep dying

No disk is known that crashes a host, so the test kills them.

**Found by** a model's reading of the project's notes, and shown by an independent test of cleaning and room, by a model.

**How it showed.** After three hosts had died on taking a disk, the manager was restarted. It gave the disk to a fourth 4 s after the last death, and not after 10 to 20.

**Cause.** The count was only in the manager's memory. Each restart could cost two more hosts.

**Fix.** A manager that begins to hold a disk back writes the count, and the hold's end, into the disk's entry in its dead owner's list. Every manager reads that list before it moves
anything, and the next claim replaces the entry, so nothing is left to clear away. A note whose hold ended over ten minutes ago is ignored, as a manager's own memory of it is.

**Cost.** One commit for each hold, and none in an ordinary failover. Older managers ignore the two new fields.

**Still so.** A death is counted by the manager that gave the order. If that one restarts between its order and the verdict on the host, which is at most about 12 s, it misses that death,
and the count starts again if the host had claimed the disk. `Failover.ManagersThatRestartInTheMiddleShouldKeepTheCount` is expected to fail.

**Tried.** On paper: a count in the takeover's own commit, which the host may not live to make; and a commit before every order, which would slow each failover.

**Test.** `Failover.ManagersThatRestartGoOnHoldingBackSuchADisk`.

**What it bred.** Every manager now knows of a hold, and `status` added up their lists: an independent test, by a model, was told of 3 disks in a cluster of one. It now counts each disk once, which
`Failover.HoldsBackADiskThatKillsItsHosts` checks.
