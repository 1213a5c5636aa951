# Many connections took a host past its memory

**Found by** a model's reading of the manual. It was a known issue.

**How it showed.** With the nodes down, one client made 272 connections and sent 256 KiB on each. A host of 64 MiB held it all.

**Cause.** So that no client can stop another, each connection might always have one such request.

**Fix.** Once the memory for requests is all taken, the connections of one process to one export have 2 MiB together, and wait for each other.

**What stays.** Each client still has its own request, and each waiting connection its 64 KiB of read-ahead. A write of up to 256 KiB is served whole, and a paused VM may hold its memory for ever.
So a fixed bound over all clients would let enough paused VMs stop the rest. Remote readers cannot be told apart, and each counts as a client.

**Tests.** `HostBuffers.TheWritesOfManyConnectionsStayWithinTheHostsMemory` and `ScarcityTest.AClientGetsNoMoreMemoryByMakingMoreConnections`.
