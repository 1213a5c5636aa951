# Whose queue is it?

**Problem.** A [fair queue](fair-queues.md) held requests back until their delay was short, whatever had caused it. [On 151 machines](where-the-time-goes.md#short-queues-starved-hosts) that starved hosts. Tenants' queues steer the same way and are on by default.
On 40 machines with one tenant, 5 of the 20 with hosts then had a write p99 of 1 to 49 s.

**The drill.** In `foreign-tenants`, five hosts each meet another delay: stalls, a standing 40 ms, heavy jitter, the loss of half their time, and a long way. Every 7 s each has a bad spell, which engages its queues.
The same seed runs with and without tenants. With spells of 0.5 s, the old code served four of the hosts 14 to 29% of their reads, at a p99 of 14 to 17 s, as on the real machines. The spells now last 1.5 s, which short queues need to engage.

## The design

A host cannot tell by itself. If it is one of many on a full link, its speed follows its window and the delay stays, just as behind other traffic. So **all hosts widen their windows together**, for the first quarter of a second of Unix time.
Their own queue then grows, by Little's law, and no other delay does. Until three tests of four say so, a queue holds nothing back below a mean of 100 ms. `Patience` has the rest.

One tenant alone now engages no queue, and a window stops shrinking at half of the loop's best speed.

| Option | |
|---|---|
| Steer for 75 ms, as a disk's own window does | Not built. At 100 ms the small tenant of `tenants-reading` got a third of its share: its three disks have only 48 reads in flight |
| Compare with the speed from before | A host also loses speed rightly, to another tenant's. The busiest host of `tenants-reading-apart` must give up two thirds |
| Logs add up their hosts' speeds, and judge for all | Not built, for lack of time. **It is what to try next:** hosts would agree, and need no clocks. It misses a host whose own machine is at fault |
| **Tests in step** | Chosen |

## What failed on the way

The test was easy. The hard part is that **hosts which disagree starve each other**: one that tolerates 100 ms takes a link from those that aim at 15, and is then other traffic to them.

| Tried, in this order | Result |
|---|---|
| Halve or double the tolerated delay after each test | The host that loses its cores passed five tests in a row by chance: p99 5 s. Deep queues never shrank, since requests stopped counting after 250 ms |
| Judge by the mean of logarithms, which stalls hardly move | Ratios of 0.2 to 6 on a link that was truly full, since reads shift between nodes. The plain mean is what Little's law fixes: 1.7 to 2.2 |
| Go on testing every second after the proof | The small tenant got 0.73 of its share. Now every 8 s, or 32 with `short_queues` |
| Three tests in a row prove it, whenever that is | Hosts took turns at being the one without proof: 0.22 to 0.32. Proofs now come in even seconds |
| Excuse a delay after one failed test, or withdraw a proof after two | 0.10 and 0.09. A host that rightly loses speed tests alone, and sees nothing grow |
| Four common tests after a proof, and a confirmed speed counts as the best (5defde19) | No gain that six seeds could show |
| No rest after the first withdrawal (609bedbd) | `foreign-partly` fell from 0.89 to 0.81 |

These were kept:

| Change | Gain |
|---|---|
| Reads aim at 7 ms, not 10 | `tenants-reading`: from 0.90 to 1.00 on six seeds, to 1.00 to 1.05 |
| While the queue is engaged, a disk goes on sending until its oldest write has waited 0.3 s, not 0.1 | That limit had blunted the test. `tenants-apart`: from 0.61, 0.63 and 0.95, to 0.93, 0.77 and 0.93 |
| Requests count for twice the delay, and an excuse needs six tests, not four | Hosts come down from a deep queue together. It ended a miss on seed 1 of `tenants-apart`; the two were not measured apart |
| A test counts only if the delay was over 50 ms | On one seed of twelve, stalls had passed for a proof while nothing was held back: 69% of a host's requests were served, and now 97% |
| A node that is called slow still relieves one that keeps reads waiting | Managers called a full link slow, and all hosts left it. Seed 4 of `tenants-reading`: from 79% of the links to 97% |

For the last I first suspected the hosts' own avoiding of slow nodes. Switching that off changed nothing, and the managers' log showed the cause.

## The result

[Twelve seeds](drills-on-twelve-seeds.md#release-090) have the figures. On the 40 machines, with two tenants and before the last three rows above, no host collapsed: writes had a p99 of 133 ms beside the probe's 100.

## What it costs, and what is left

- Tenants' shares of a link begin some 5 to 10 s into an overload, and only if it would queue for well over 100 ms. They used to begin at once, from 50 or 75 ms.
- **A queue of their own on top of another delay** (`foreign-partly`) passes the tests. Hosts then aim below that other delay, starve for about 4 s, and withdraw the proof for up to a minute.
- **Tenants on different hosts fare worse than before**, whenever those hosts disagree. That is the price of the proof, and a verdict from the logs should end it.
- **`short_queues` presumes the proof**, and tests afterwards. So every request is served in the end, but a bad spell still costs a p99 of seconds, and it stays off. Waiting for the proof (baf94aba) passed `foreign-short-queues`,
  but gave light disks 0.2 to 0.6 s in `narrow-nodes-short-queues`, worse than no fair queue: sixteen hosts never all agreed. So a light disk's 20 ms is still not the default.
- **Above 100 ms, a foreign delay costs reads** until it is excused: up to 30% in one trial of 20 s.
- **A disk's own window has the same fault**, with or without tenants, once even the quickest answers take over 75 ms. In that trial it left a disk one write at a time. On the 40 machines no host shrank it more than 33 times, so it was left. No test covers it.
- That trial was an accident. In the simulator, a packet that waits for a host's narrow uplink books its node's link for that later time, and so holds up all other hosts.
