# The failover overtakes an attach

**Found by.** `bench/whole-site rack-unpowered`. Each lost disk took four commits or more, not two.

**Cause.** The failover left announced disks alone for one second, and for longer only if it saw disks leave. A command that was slow to begin lost, and so did any call whose token the manager had not seen: that is usual when the platform's own manager goes with the rack.

**Fix.** The manager that carries the command out tells the others which disks it is taking, while it gets on. A token is recalled from memory, only to announce its call.

| Option | |
|---|---|
| A longer hold | A command that gets nowhere would break the 3 s of every disk that it names |
| A record in etcd | The race is closest during an election |
| **Notices that last a second** | Kept |

A call still has only that one second from the election until a manager has resolved its names. It lost that once, to [a read that waited](a-read-waits-for-etcds-dead-leader.md) by my guess. Losing costs commits, and nothing else.

**Tests.** `AttachAfterALoss.IsNotOvertakenWhileAManagerGetsOnWithIt`, `IsOvertakenOnceItsOrdersAreStuck` and `ApiCalls.FindTheirTokenInMemoryDuringAnElection`. Only the benchmark has tried the API's use of that. [The figures](../a-racks-attach-goes-first.md).
