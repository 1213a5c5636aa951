# A sound host wrote to a layer without its grant

**Found by.** The simulator, once, on seed 28 of a commit that no longer exists, after a recovery of etcd. Pools refused the write as a stolen host's. Nothing was lost.

**It was not reproduced.** About ten minutes of seeds on three cores, with both fixes below taken out, did not show it. So these are the two ways to those words that reading found.

1. A host whose claim is in doubt finds out by reading. Its repeated commit brings the grants only if it still owns the disk, and after a long outage it may not.
   The read brought the log's grant, but only the layer's first term. That fits both the recovery and the words, since the log did not refuse. Such a read now brings all grants.
   `OwnersGrants.ComeWithAReadOfTheDisksRecord` fails without that.
2. The pool's client showed its grants, and then started the call as another task. A connection that closed in between was made again, and the call went bare.
   Both are now one step. No test stages that order of events.

**A wrong guess.** That a commit gave up during the outage. Hosts' commits never do.

Recopying also asked logs without showing a grant.
