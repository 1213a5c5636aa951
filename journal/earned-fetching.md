# What a busy host fetches ahead

Draft A was a commit that was squashed into 3f3b421. Only that can be checked out.

## The problem

In the synthetic storm hosts fetched 1.6 to 1.7 times the distinct blocks that their guests read. The unordered storm fell behind at
900 desktops. The first second of either was its worst. And the first clone of a new image, for which nothing is known, waited
0.65 as long as it did before the redesign, against a target of a half.

I counted before I timed. Counts are from single storms of 8 s at ca461ac and after each change, and do not depend on the machine's load.

## What was wasted

| Found | How | Change |
|---|---|---|
| Each image had a head start of 1 MiB, and a host has clones of 19. The median desktop reads 3 MiB in such a storm | Arithmetic, after the counts | 128 KiB |
| The allowance grew with all that a clone read, whether or not fetching ahead had helped it | In the unordered storm, 1,944 MiB fetched ahead saved guests 560 | It is earned, as below |
| A miss moved the cursor to the first range within its 256 KiB, which holds about seven files | Reading the code | The exact range, and the step begins after it, since the guest is fetching that one itself |
| A host took a storm's first 100 ms for quiet, because it averaged reads since it had last looked. It wrote its first misses to its file and synced it, on the logs' disk | 14 to 28 MiB in files after a storm that should have written none | A boot's start makes it busy at once |
| With memory full, it fetched into the file, and the one guest that wanted the blocks read them back | 400 to 1,200 MB/s of such writes at 1,800 desktops | Only for an image with four clones on the host |
| Connections to shards were made at the first read: for 30 hosts, up to 540 TLS handshakes in the first second | Reading the code | They are made when a disk is attached |
| Every host listed every image in etcd five times a second | etcd and the manager took 2.4 of 15 cores | [Managers answer from one copy](control-plane.md) |

Look-ups in maps were not a cause: about 1% of a host's samples.

## Earning the next step

A block that was fetched ahead earns 1.12 blocks when a guest first reads it. A miss earns twice its size, if it follows another miss
in the set's order or if the set rests on a boot that is over. So a guest that follows the leader keeps a lead, and one that reads in
its own order gets nothing until the cluster has seen that whole boots agree.

| Storm | Rule | Fetched for each distinct byte | Guests waited for, MiB | Fetched ahead, MiB |
|---|---|---|---|---|
| Synthetic, 600 | ca461ac | 1.70 | 767 | 2,130 |
| | Head start 256 KiB, use 1.2, miss 1.25 | 1.33 | 843 | 1,375 |
| Synthetic, 300 | The same | 1.32 | 381 | 531 |
| | 128 KiB, 1.12, 1 | 1.27 | 409 | 470 |
| | 128 KiB, 1.12, 2: kept | 1.28 | 383 | 516 |
| | With sequels, below | 1.36 | 326 | 630 |
| Unordered, 300 | ca461ac | 1.57 | 1,937 | 1,944 |
| | 256 KiB, 1.2, 1.25 | 1.09 | 2,495 | 116 |

The figure includes replies to writes, maps and the desktops' own blocks, about 0.05. A synthetic desktop also skips a tenth of its
boot order, which no rule can foresee.

The floor assumes that a quarter of reads go to a node, and that is about what guests wait for here. But the floor's hosts hold the
rest for nothing. These hosts are cold and have one or two clones of an image, so the distinct bytes alone are 82% of those read.
The 86% that I had taken for waste is what a cold host must fetch.

## Sequels

On a first morning of recorded boots, only 150 of 1,177 MiB came ahead of the guest. Each host has a clone that is within a few
hundred milliseconds of the leader, and reports take longer than that. So those clones need a guess. I replayed the six tuning
recordings against a model of the cache, in which a fetch takes no time. A boot has 7,250 waits for a node.

| Rule | Waits | Fetched for each byte needed |
|---|---|---|
| The aligned 32, 64 or 128 KiB around a miss | 5,186; 4,476; 3,500 | 1.08; 1.14; 1.25 |
| A miss that continues a run is lengthened by twice the run, up to 256 KiB | 5,045 | 1.09 |
| The same for a miss that begins one, by its own size | 3,952 | 1.16 |
| After any new read that continues a run, as much again, up to 128 KiB | 4,404 | 1.09 |
| After a miss or a read of a guess, as much as the run, from 32 to 128 KiB, on an allowance: kept | 3,458 | 1.17 |
| The same, only for reads that continue a run | 4,743 | 1.07 |

The allowance has the same form as the first: a guess that is read earns 1.2, and a miss that continues a run earns half its size.
A storm with no runs earns nothing. On real processes, with 60 recorded desktops, guests waited for 602 MiB in place of 1,031, and
hosts fetched 1.13 times their need in place of 1.02.

A guess is an ordinary read that a guest can join. If it fails, as at a damaged block that the guest never wanted, the guest
asks for itself.

On the recordings that were kept out of tuning, at draft A, hosts fetched 1.15 times their need on a first morning, where fc76a1c fetched 1.02.
On a patched image they fetched 0.14 again, where it fetched 0.12. So most of the room under the targets of 1.2 and 0.15 is spent.
