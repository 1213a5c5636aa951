# Every drill on twelve seeds

`millpond_sim drill NAME --seed N`, for seeds 1 to 12. Each figure is the runs that missed a target, of those that were made. Time ran out before the last column was whole.

It is of the commit "Call no pool slow for a past burst, or for reporting first", before it was put on top of other work. So it lacks the later changes of 0.8.3.
Just before the second half of that fix, `crowd` and `slow-pool-of-three` missed on none of twelve.

| Drill | 0.8.2 | With the fixes |
|---|---|---|
| `crowd` | 0 of 12 | 0 of 1 |
| `cut-off` | 0 of 12 | 0 of 8 |
| `frozen` | 0 of 12 | 0 of 12 |
| `killed` | 0 of 12 | 0 of 8 |
| `lossy-link` | 3 of 12 | 0 of 12 |
| `narrow-link` | 0 of 12 | 0 of 7 |
| `narrow-link-named` | 0 of 12 | 0 of 7 |
| `narrow-nodes-0.8` | 0 of 12 | 0 of 8 |
| `narrow-nodes-1.5` | 4 of 12 | 0 of 12 |
| `narrow-nodes-3` | 6 of 12 | 0 of 12 |
| `narrow-nodes-killed` | 1 of 12 | 0 of 12 |
| `narrow-uplinks` | 0 of 12 | 0 of 8 |
| `no-power` | 0 of 12 | 0 of 8 |
| `overload-1.5` | 0 of 12 | 0 of 12 |
| `overload-3` | 0 of 12 | 0 of 12 |
| `overload-packed` | 1 of 12 | 0 of 12 |
| `overload-packed-hogs` | 2 of 2 | 0 of 12 |
| `shallow-links` | 0 of 12 | 0 of 8 |
| `slow-link-10` | 0 of 12 | 0 of 7 |
| `slow-link-100` | 0 of 12 | 0 of 7 |
| `slow-log-10` | 0 of 12 | 0 of 7 |
| `slow-log-100` | 0 of 12 | 0 of 7 |
| `slow-pool-10` | 3 of 12 | 0 of 12 |
| `slow-pool-100` | 0 of 12 | 0 of 7 |
| `slow-pool-of-three` | 0 of 12 | 0 of 7 |
| `takeover` | 0 of 12 | 0 of 8 |
| `tiny-logs` | 0 of 12 | 0 of 8 |
| `wrap` | 0 of 12 | 0 of 8 |
| `wrap-both` | 1 of 12 | 0 of 12 |
| `wrap-narrow-links` | 0 of 12 | 0 of 8 |
| `wrap-slow-drives` | 0 of 12 | 0 of 8 |

The causes were [light disks that counted as heavy](bugs/a-light-disk-that-waits-once-waits-on.md), [sound pools that were called slow](bugs/sound-pools-are-called-slow-in-a-rush.md),
[hosts' windows](bugs/hosts-share-a-full-link-unevenly.md), [a slow drive's cache](bugs/a-slow-drive-hides-behind-its-cache.md) and [a lossy log](bugs/a-lossy-log-stays-a-first-choice.md).

Two misses went without a fix of their own, and may come back on other seeds. In `narrow-nodes-killed`, two hosts left a log whose link had been called slow for 15 s, which made 57 changes against 56.
`wrap-both` ended in the middle of a wait for credits, with 97.9% against 98%. It now gives 98.6% or more.

## Release 0.9.0

At 0594c287. **Not every drill holds.** The machine was too busy for all: the 15 that were narrow, or that [the change to fair queues](whose-queue.md) touches, ran on twelve seeds.
The other 33 ran on seed 2 and some on seed 3, and missed nothing. CI runs most of those on seed 1.

| Drill | Seeds that missed | Figures | What limits it |
|---|---|---|---|
| `tenants-on-links`, `-on-deep-links`, `-reading-at-hosts`, `-on-slow-logs` | None | Shares of 0.98 to 1.02 | |
| `foreign-tenants` | 10, and none since the next fix | Then 97 to 99% of the requests, and 1.0 to 1.5 times the p99 | Stalls had passed for a proof while nothing was held back. Only this drill was run again on all twelve |
| `foreign-partly` | All | 81 to 91% of the reads | [It starves before it withdraws its proof](whose-queue.md#what-it-costs-and-what-is-left) |
| `foreign-short-queues` | All | 28 to 48 times the p99 | It presumes the proof |
| `narrow-nodes-short-queues` | 9, 11 | 14 to 18 ms; on those 206 and 259 | Not traced. Probably one host gave its short queue up, and starved the others |
| `tenants-reading` | 12 | 68% of the links | One link of three seems idle. Whether that node has none of the image is still not confirmed |
| `tenants-apart` | 6, 12 | 0.93 to 0.95 on eight seeds; 0.54 to 0.82 on the rest | Hosts come to their proofs at different times. It was 0.77 to 1.2 on three seeds before the proofs |
| `tenants-reading-apart` | All but 4, 7, 8 and 11 | 0.64 to 0.91 on eight seeds; **0.06 to 0.12 on four** | Those four are new. In a trace, the busiest host lost speed rightly, tested alone and withdrew its proof. The 0.7 is old: a tenth more delay makes a window a quarter smaller |
| `tenants-apart-shallow` | All | 0.50 | No host sees another's queue |
| `jitter` | 8 | Writes 80 ms against 71, and then 942 against 623 | Not traced |
| `overload-packed` | 2, 6, 7, 9 | 92.3 to 93.8%, against 93.1% | See below |
| `rack-0.4` | All but 1, 4, 5 and 12 | 91 to 156 ms, against 100 | See below |

The tests `LightDisksOnFullLinks`, `LightDisksWithShortQueues` and `AttachAfterALoss` passed on twelve seeds, and `LightDisks` on its twenty.

**`overload-packed`.** On seed 3 the drives were busy 98% of the time, and 3.8% of it went to writes of one block. Destages are small: about 20 writes, or 170 KB.
Only 22 MB of each log of 64 is room for records, and owners are asked for whatever exceeds 22% of that. The rest seems to be pinned chunks, which are not settled while guests wait.
Keeping 30% while a log is over two thirds full gained 0.1 to 0.4 points on three seeds. It was not kept, since it moves every other drill and there was no time to run them.

**`rack-0.4`.** On seed 2, guests wait 104 ms before the fault too. In each of the four moments that I traced, most hosts asked the same nodes for 25 to 50 KB each within a few ms, apparently a new part of the image's boot set.
Having hosts look for parts at random intervals (591d1194) moved seed 2 from 106 ms to 92, and seed 1 from 98 to 104. So that is not enough, and was not kept. Fetching ahead would have to yield to delay, as a trickle does.

## `rack-0.4` again

Unrelated changes moved seed 1 to 111 ms, and a [fix to trial writes](bugs/later-trials-held-up-a-finished-write.md) then moved it to 92. So it still passes by luck. The slow seconds come about every 11 s, before the fault too.

| Trial | The longest wait, ms |
|---|---|
| A busy host halves its step of fetching ahead after a slow one (bc407e15) | 111, 95, 116 and 119 on seeds 1, 2, 3 and 6. Seed 1 did not change at all: a host with four desktops does not count as busy |
| The same for a host that has guests and is not busy (6edb7e43) | 69, 54, 88, 93, 141 and 55 on seeds 1, 2, 3, 6, 7 and 8 |

The second points at the cause, but one seed still misses, and its cost to a real storm's hits was not timed. Neither is kept.

## What else filled the links

With [strides](following-boots.md#strides), no host fetched anything ahead in the worst seconds that I traced, and four seeds still missed. A trace of every write to a socket showed three more senders.
Any change draws each seed afresh, so the rows show only the spread.

| Each row adds to the one before | Runs that missed | The longest waits, ms |
|---|---|---|
| Before | 8 of 12 | 91 to 156 |
| Strides (5cab61cc) | 4 of 12 | 58 to 149, and 424 |
| A link's measurement begins with 16 KiB (8ca1bc87). Five hosts at once had sent 256 KiB to full links, which made more of them suspect | 0 of 4 | Under 55 to 99 |
| A trickle's slice waits for the last to leave (3d2ec902). Slices had grown to 500 KB, and now to 62 | 3 of 8 | 36 to 149 |
| No trickle begins while it would queue for memory (1bdf65f8). Such a wait ends all the host's trickles, and one with about ten disks had sent 3 MB to each of three nodes | 1 of 12 | 45 to 87, and 125 |
| The same, among later changes | 1 of 12 | 47 to 85, and 148 |
| And at 0fe5d694 | 0 of 12 | 41 to 91 |
| And at a94e1319 | 1 of 12 | 38 to 85, and 137 |

**So about one run in sixteen still misses.** The 125 ms came as the lost disks were taken over: two managers each sent one node the same 265 KB of changes for its copy of etcd, beside the surveys. The 148 and the 137, both on seed 5, were not traced.
Destages that are due by age, and those whose time to yield is over, still do not trickle.

A wrong guess: that fetching more gently still would help. With a third of the margin and four times the pause, seeds 1 and 7 had 100 and 128 ms against 87 and 94.

## The other drills, at 5cab61cc

Nothing was done for these.

| Drill | Seeds of twelve that missed | |
|---|---|---|
| `tenants-reading` | None | The links' use is 97 to 99% |
| `tenants-apart` | 3, 4, 7 | 0.53 to 0.69, against 0.7. Seed 1 has 0.77 |
| `jitter` | 4, 6 | Writes take 706 and 1,018 ms once a node all but stops. Not traced |
| `narrow-nodes-short-queues` | | It has gone with its setting |

`overload-packed` had 92.9% on seed 1. Of the 2,973 segments of its last minute, 1,599 had under 16 blocks.
Keeping 30% of a log in place of 22% gave 95.3 and 95.5% on two seeds, and 36% gave 90 and 92. That was left alone, since real storms' records would then fill most of a log.
At a94e1319, after the changes to destages and settling, all twelve seeds pass, but narrowly: 93.2 to 94.3%.

## `tenants-apart` on 36 seeds

One seed fell from 0.95 to 0.75 as [commits at leisure and gentle settling](background-work.md) came in. That was chance:

| | Mean | Seeds under 0.9 | Seeds that miss 0.7 |
|---|---|---|---|
| Before them, soon after 7186dc22 | 0.85 | 15 | 6 |
| After, at 9f59bc99 | 0.87 | 11 | 4 |

So any change that moves its trace has about one chance in seven of failing it. In both misses that were traced, hosts withdrew a true [proof](whose-queue.md), and could then take no new one for 32 to 64 s.
On one, a third host had come late to its proof, and its long queue spoiled the others' tests. On the other, the delay rose from 43 to 78 ms for a few seconds after 30 s of fair shares, for no cause that was found. It is not mended.

## `wrap-both` has lost its margin

It fails if it ends during one of its slow spells. The part of the writes that it served, against 98%:

| | Seeds | Mean | The least |
|---|---|---|---|
| A build from before commits at leisure | 12 | 99.8% | 99.4% |
| b47fc8ab | 12 | 99.4% | 98.2%, on seed 1 |
| And logs [count what is on its way](bugs/room-is-given-twice-while-records-are-late.md), which moves the traces | 12 | 99.0% | **97.7%**, on seeds 1 and 4 |
| And no destage is at leisure | 8 | 99.6% | 98.7% |
| Or none while a log has promised less than one record's room | 8 | 99.5% | 98.8% |
| Or none while the links are crowded | 8 | 99.3% | 98.1% |

So destages at leisure seem to cost it most of its margin: guests can wait for a log's promises while that grants no share, and the destager does not notice.
But with the fifth row, `narrow-nodes-killed` gave light disks 516 ms against 500 on seed 1, where it had 362 without. That was not traced, so neither change is kept. Both are in 81f30de8.
