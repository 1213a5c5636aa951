# Rival commits each waited at leisure

Found by an independent test of the changes for speed, by a model, first by reading. No release had it.

32 clones of a new image booted on eight hosts, with no fault. In 14 s they reported 4 parts of the image's boot set, against 47 before [commits at leisure](../background-work.md).
Hosts logged "etcd did not answer in time", and shunned a sound manager. No data was at risk. But each waiting report holds one of its host's turns at the managers, of which a site of 400 hosts gives it ten.

**Cause.** Every report compares and writes the image's record, so a transaction carries only one. The lane then held the others back for another 250 ms, though they were bound to fail. Four left it each second, and the rest timed out after 6 s.

**Fix.** Whatever a batch leaves behind goes at the usual spacing of 20 ms. That also covers a queue that is longer than a batch may be. The same boots now report 42 parts, in one run.
Taking reports out of the slow lane would have cured only them, and left the wait of 250 ms unbounded for the next user.

**Cost.** Each loser makes a transaction again, and takes waiting destages along. The saving in that journal's first morning was measured with this bug, so some of it was reports that were not made. It has not been measured again.

**Test.** `Store.HoldsACommitBackForCompanyOnlyOnce`, which failed without the fix.
