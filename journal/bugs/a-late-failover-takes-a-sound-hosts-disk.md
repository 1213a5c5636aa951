# A late failover takes a sound host's disk

**Found by.** Running `LateOrders.NorDoesItEvictTheHostLate`, which had passed or failed with unrelated changes, on 199 seeds. Ten failed.

**How it showed.** A host fell silent, and the host that was to take its disk froze before it read the order. The owner came back. Five seconds later the other thawed, took the disk and so cut
its client off. No data was at risk, since it is an ordinary takeover.

**Cause.** The order names the owner's session and term, and neither changes when the owner merely comes back. A command's orders end with its era, and a failover has none.

**Fix.** The order carries a time on its host's clock, 3 s ahead by the last heartbeat, as a snapshot's does. Read later, it is stale, and the manager orders again if the owner is still silent.
Hosts of earlier releases ignore the field. At first the host looked at the time only as it read the order, so one that froze after that still took the disk late.
It now looks just before it sends its commit: `LateOrders.NorDoesOneWhoseHostFreezesAfterReadingTheOrder`. A commit that has been sent cannot be recalled.

**A wrong guess** was that it was all the test's staging. Part was: a host that thaws with the owner may be heard first, and rightly gets the disk. Thawing the owner first left seven failures.

**Test.** `LateOrders.AFailoverTakesNoDiskFromAHostThatIsLongBack` failed on all three seeds before. Both tests now pass on 199.

`Holding.AWriterIsKnownThoughItsRecordTakesALostOnesNumber` was as fickle, and hid no bug. On 123 of 199 seeds the dead host's sockets still delivered the unanswered write that it means to lose,
which is allowed. It now resets the nodes' ends, passes on all 199, and still catches its broken rule.
