# Following each boot, and yielding while quiet

**Problem.** On a first morning at full size, fetching ahead brought a tenth of what hosts needed. In the synthetic storm it fetched a quarter too much. And in `rack-0.4` it filled the links.

## Why so little came ahead

From reading, and then counted on one machine. A busy host stopped once its memory had no more room to favour, and that room came back only when the host was quiet.
Hosts at full size needed 7 GB each, and had 2 GiB. A host also had one step under way for all its images, and rested three times as long after any step of 20 ms.

## Options

The six tuning recordings, against a model of the cache in which fetches take no time, or one step of the guest's. A boot has 7,250 waits for a node.

| Option | Waits | Fetched for each byte needed | |
|---|---|---|---|
| Guessing, as it is | 3,296 | 1.18 | |
| Longer guesses, guesses behind the read, or by how much nearby was read | 2,330 to 3,950 | 1.33 to 1.13 | Not built. At 1.18 the best has a tenth fewer waits |
| Following another recording of the system, with a lead of 64, 256 and 1,024 blocks | 200, 90 and 30 to 90 in the set | 1.02, 1.03 and 1.06 | **Built**, with 32 to 256 |
| Several of the warmer's steps at once | | | Not built. It would still need room for whole sets |

A `Follower` fetches as a guest's read does, so a read that catches up with it joins it, and a dead node costs it only a hedge. It asks nothing of a node that has just kept a read waiting for 25 ms and takes twice as long as the others.
The warmer's walk through the set remains for sets that rest on a whole boot or lie in the file, since those may be read in any order.

## Measured

Eight cores, files in memory, hosts of 1 GiB, one run each, switched within one build. The other cores were overloaded. That build was a draft, in which two near reads counted as in order and not three.
With two, reads in a random order earned too much, and `SetsOfTwiceTheFileHitInProportion` failed.

| 240 recorded boots | Tuning: before | After | Held out: before | After |
|---|---|---|---|---|
| Reads that memory lacked, of 895,000 | 140,000 | 57,000 | 141,000 | 65,000 |
| A desktop's own requests to nodes | 517 | 183 | 517 | 216 |
| Fetched for guests; ahead, GiB | 8.9; 4.1 | 4.0; 9.6 | 8.9; 4.7 | 4.4; 9.2 |
| All reads' time; that until their blocks had come, s | 820; 304 | 961; **375** | 919; 345 | 808; 254 |
| The median desktop's wait, s | 6.1 | 5.4 | 6.6 | 5.8 |

So fetching took three eighths of reads' time at most, since a read is confirmed meanwhile. Misses fell by over half, but each that is left takes 4 to 7 ms in place of 2.4.
I suppose that they wait behind the followers' larger requests, and did not trace it. The gain in the median is within this machine's noise.

480 synthetic desktops fetched 1.18 times the distinct bytes, against 1.35. Half the lead gave 1.19. A desktop there skips a tenth of its order, which no rule foresees.
All three runs were overloaded, so their latencies say nothing.

Nothing was run on a real network. In the simulator, `AHostKeepsAheadOfAGuestOnANetworkWithDelayOfItsOwn` has a round trip of 10 ms.

## Strides

A quiet host begins with two blocks. It takes half as many again after each prompt fetch, and halves and pauses after a late one.
Late is 3 ms over twice the quickest fetch, or twice guests' usual read if that is longer. So a delay that is there anyway [starves nobody](where-the-time-goes.md#short-queues-starved-hosts).
The cost is 12 more round trips after a pause of some seconds. Busy hosts and `image warm` do not yield. [What it gained](drills-on-twelve-seeds.md#what-else-filled-the-links) was less than expected.
