# Explaining a slow request without tracing it

The storm's p99 had been chased with temporary traces, one guess at a time. The product needed to say where a slow
request waited, at no cost worth turning off. [../docs/monitoring.md](../docs/monitoring.md#when-guests-are-slow) has the result.

| Option | Why not |
|---|---|
| A trace that travels with each request | Every coroutine on the path gains a parameter, and every message a field that old nodes must ignore. A read that joins another's miss has no path of its own |
| Nodes put their times in each answer | A new format for acknowledgements and reads, and it misses the time before the node's thread wakes |
| The command collects every process's waits, and aligns them | Nodes would have to remember minutes, and clocks drift by milliseconds in that time |
| **Each thread keeps its last 4,096 long waits. The host asks the node within a second** | Chosen |

Only the last was built. A request that is not slow pays a comparison where the time is already known, and one or
two readings of the clock for each call, handler, drive operation and turn of a loop. I did not measure that cost.

The host walks back from the request's end through waits that can have been its own. Writes are matched by disk,
and so exactly. Reads are matched by time alone. The node's clock is found from the quickest exchange, whose doubt grows
by 100 µs a second, so that a query which itself queues does not shift the interval.

At first a call was timed in the shared caller. Reads from shards use connections of their own, and would have shown
as "short waits". Calls are now timed on the connection.

Its first use was a storm of 120 desktops on a machine busy with other work. It put 80% of slow writes' time on the nodes'
drives and 11% on nodes that got no CPU. On real machines with a full link it put 43% of slow writes' time on the network and
the host's window together.
