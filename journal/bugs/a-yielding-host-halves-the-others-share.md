# A host that could not destage still lowered the others' share of a log

**Found by.** `HostWithoutManager.LeavesTheOthersTheirPartOfTheLogs`, whose write waited 1.07 s after an unrelated change of timing. Without that change 2 of 20 seeds did the same.

**Cause.** A disk's least share is the log's intake divided by the weight of all disks. That counted the disks of a host that must yield, which get nothing.
The first guess, the 5 s before a host says that it hears no manager, was wrong: the waits recur for minutes.

**Fix.** Such a host has no weight. Over 20 seeds the longest wait fell from 0.66–1.07 s to 0.61–0.69 s.

**Cost.** None.

**Test.** The same.
