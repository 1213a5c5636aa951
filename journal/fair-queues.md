# Fair queues before full links

**Problem.** A link serves in the order of arrival. A host's window let each disk have a record in flight, and tolerated 75 ms of queue. So a light disk waited 0.13 s, and a tenant got a share for each busy disk: 3 hogs had 0.03 of what 100 did.

**The short queue on a link is now off by default**, since [it starved hosts on a real network](where-the-time-goes.md#short-queues-starved-hosts). The figures for light disks below have it on. Tenants' queues now [first prove that the delay is their own](whose-queue.md), and these figures are from before that.

**Targets:** a light disk's p99 of 20 ms, and 0.9 of a tenant's due. Every figure is from the simulator. **Nothing here was timed on real processes, and `busy_nodes`, whose 0.1 s is [a wait for cores](light-disks.md), was not run.**

## The design

`FairQueue` is start-time fair queueing in front of one window for a loop. There is one for writes and one for reads that miss the cache. Until one is engaged, a request tests a flag.
Logs work out tenants' boosts from their hosts' queues, with the code that does so for credits. Nodes hold no queue of their own: what waits for a link waits in the network, where a node cannot order it.

A window tolerates its target times 1 + √(blocks of weight / window). Hosts that share a queue therefore settle at windows in proportion to their weights.

| Drill | Before | Now |
|---|---|---|
| `narrow-nodes-1.5`, `-3`: light disks' p99, ms | 130 | 14 to 18, with 97% of the links |
| `LightDisksOnFullLinks` | Narrowly within 200 ms | Within 20 ms |
| `narrow-nodes-killed`, likewise | 300 to 400 | The same |
| `tenants-on-links`, `-on-deep-links`: 3 hogs against 100 | 0.03 | 1.00, with 98% of the links |
| `tenants-reading`, `-at-hosts` | 0.04; 0.03 | 0.98 to 1.02 on four seeds; 0.99 |
| `tenants-apart`, `-reading-apart`, `-apart-shallow` | Not run | 1.1; **0.71**; **0.50** |

On seed 3 of `tenants-reading` the links are busy only 64% of the time. On a later such seed [one node had none of the image](narrow-passes.md#open).

## Each change

| Change | Effect |
|---|---|
| The first form: steering by the quickest answer, with a small step | Jain's index 0.77 in `narrow-nodes-3`; a small tenant 0.27 writing, and 0.10 reading |
| The mean answer, the square root, disks begun out of step, and no window for each disk meanwhile | 0.97; 1.00 and 0.20 |
| A link's strain no longer subtracts the host's own idea of an empty queue | Jain's index 1.00; on deep links, from 87% of them to 97% |
| Reads go to the other copy in proportion to their queues, and none is avoided while both queue; a target of 10 ms, not 15 | Reading: 0.98. Hosts had left a full link together |
| Full frames are put off from a queue of 15 ms, not 50 | `narrow-uplinks`: from 94.7% to 97.2% |
| Speed is averaged over 1.5 s, not 0.5 | On seed 3, reading: from 0.05 to 1.02 |

## Where the short queue is not used

Guests that hold back leave the link to whatever does not, and a host with a short target starves beside one with a long target.

| Tried | Result | So |
|---|---|---|
| Always | `wrap-both` served 84 to 95% of its writes, not 99%: destage took the link | It does not begin on a host that is destaging, and ends if it costs a quarter of the speed |
| Only after 4 s of queue | Hosts began at different times: 307 and 353 ms in `narrow-nodes` | Not kept |
| With a node down | `narrow-nodes-killed`: 1,361 ms | It does not begin then |
| With tenants | 80% of deep links, since only some hosts had it | Tenants' target is 15 ms alone, times the factor above |

So 20 ms holds for one tenant whose overload begins before its destage. For more, all destage would have to [trickle](trickling-lost-copies.md).

## Open

On a link that serves its connections in turn, no host sees another's queue, so tenants on different hosts share it by hosts. That needs a rate from the node, which [was tried](tenants.md#full-links-tried-and-taken-out) for writes.
