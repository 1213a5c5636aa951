# A host with 2,048 stuck takeovers got no further order

**Found by.** A test of the manager's own limit, which was then given a second host to get round this.

**Cause.** All of a manager's orders to a host shared one connection, and a server reads no further from a connection with that many open calls.

**Fix.** A manager opens another connection for each 512 open orders.

**Not chosen.** Giving up old calls. Their handlers outlive them, and still count.

**Test.** `FailoverOfMany.IsNotHeldUpByThousandsOfDisksThatAreStuck`, with one taker again.
