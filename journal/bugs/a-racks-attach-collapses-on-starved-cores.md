# A rack's attach collapses on starved cores

**Open:** known issue 176. It has no test.

**Found by** a model that [timed the attach of 3,000 lost desktops](../a-racks-attach-goes-first.md#what-stands-in-the-way).

**How it shows.** Two runs that shared eight cores with builds took 36 and 40 s, and a third was stopped unfinished. They made 5 commits for each disk, where others made 2 to 3 and took 4 to 8 s. d517da58 collapsed too.

**Cause.** Not traced. Verdicts may lapse in the hosts' queues, so that each disk is read and ordered again by itself. No fix was tried.
