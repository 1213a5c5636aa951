# The credit controller

Draft A was a commit that was squashed into 3f3b421. Only that can be checked out.

[../docs/dev/overload.md](../docs/dev/overload.md) says what it does, and has the present figures.

## A rate for each disk, not a stock for each host

The plan was for nodes to hand byte credits to hosts, and for hosts to share them by deficit round
robin. Arithmetic spoke against it. With 9,000 disks and 30 MB/s of destage, a host of 30 disks
earns one 4 KiB write every 40 ms, so a light disk can meet a p99 of 10 ms only by overdrawing. And
a host's light disks would be paid for by that host's hogs, which is unfair between hosts.

So a node announces one number, the bytes a second for a disk of weight 1, and each disk keeps its
own account. That is fair across hosts by construction, and needs no message of its own: it rides on
the lease renewal. The cost is that the node does not control the total exactly. It must steer the
share until the intake is right, and hears the result 0.2 s late. Round robin was not built.

## Controllers

Measured in virtual time with the overload tests in `tests/unit/admission`: a real 64 MiB log, real
accounts, and a pool of 4 MiB/s. Each figure is the worst second's distance from the mean; the target
is 25%. The variants were temporary patches.

| | 1,000 disks | unlike hogs | after a rush | weights | pool speed changes |
|---|---|---|---|---|---|
| no credits: a full log refuses | 57% | | | 180% | 35% |
| share falls exponentially with fill | 33% | 41% | 45% | 84% | 38% |
| release speed, corrected by raw fill | 16% | 9% | 7% | 15% | 9% |
| **release speed, corrected by smoothed fill** | 13% | 10% | 9% | 10% | 8% |
| the same, but a write waits until wholly paid for | 14% | 11% | 23% | 11% | 5% |

With no credits the 1,000 disks had a Jain index of 0.91 and 2 million refusals in 100 s. Its blank
cells are runs that stopped for good, because the model hosts do not use the reserve for front
records. Every other variant had an index of 1.00 where it was measured, and kept the pool busy. A
share from the fill alone must span six orders of magnitude, so one chunk more or less moves it a lot.

## What the real cluster added

The first version (3f17899) used the raw fill, with a gain of 0.25 and one settling time of 0.8 s.
It passed in the model, but on a real cluster with 256 MiB logs and unlike hogs its seconds ranged
from −32% to +54%, and in another run from −36% to +52%. A trace showed why. The pinned part of a
log jumped by 6% when one disk destaged, while the live part barely moved; and a host that changed
its first choice of nodes looked like a change of demand. Smoothing the dead part of the fill, a
gain of 0.15, and answering small errors slowly gave −30% to +30% on those logs, and three runs on
1 GiB logs gave −23% to +27%, −19% to +27% and −13% to +23%. Two of them miss 25%. The machine was heavily loaded
by other work throughout, and I have not separated that from the controller's own swing.

Two guesses were wrong at the start of a shortage. Giving every disk its full savings let hogs spend
a quarter of the log at once, and the speed of release was averaged over time in which nothing had
yet been asked to destage. In the model the 1,000 disks' swing fell from 22% to 9% when both were
mended: accounts now open at a quarter, and the measurement starts with the first release.

## Throttling a storm that needed none

Some storms had one second, always the third, with a write p99 of 40 to 80 ms. It set their p99.9, and a trace of
the governor showed why. The log was 58% full, just where the first wave of destage is meant to take it, and the pool
was keeping up. But snapshots release a trickle from the start, so the measurement of release speed began with the
storm, and gave 60 to 70 MB/s where the pool was doing 130. The grant then stayed for the rest of the storm: it was
lifted only when the intake fell below a quarter of the target, and a healthy log's target is 2.3 times its intake.

Until a shortage begins, the measurement now drops any past that is slower than the last half second or more. A grant
is also lifted once the share has risen to its bound, twice the busiest disk's speed. The model's worst seconds
under overload stayed within 13% of the mean. Keeping the log emptier (17% live, not 22%) gave no clear gain (a p99 of 14 ms against 18,
and 6.7 against 6.2), and by arithmetic costs 29% more commits.

With 9,000 disks on 24 hosts, in two pairs of 60 s runs, the worst seconds were −17% to +22% and −14% to +23% before this
change, and −25% to +29% and −14% to +9% after it. A run of 170 s after it reached +56%, in waves that began after the first
minute.

## Waves with 9,000 disks

The waves need an idle machine. Their period is the time that the log takes to turn over, and a trace shows the fill
swinging from 0.70 to 0.90 as the release speed swings from 21 to 32 MiB/s. My reading is that disks fall into cohorts
which destage together, and that noise breaks these up. One traced run swung by 20% with no grant ever lifted. In the
other two one node lifted its own, so the rule above for lifting is not cleared of making the waves worse.

Each figure is one run's worst second, above or below the mean, over 100 s. The variants were temporary patches.

| | Alone on the machine | Three clusters side by side |
|---|---|---|
| As it is | 37%, 20%, 23%; then, in turns with the last row, 36%, 57%, 40% | 11%, 15%, 12% |
| Release speed taken over three quarters of the log, not one | | 23%, 13%, 13% |
| That, with the dead part averaged over 10 s and jumps of 12% | 27%, 50%, 29% | 11%, 24%, 11% |

I ran them side by side to save time, which hid the fault. The last row is a little better and still misses, and it
would be slower to see a pool slow down, so it was not kept. One thing is untried: a node whose grant is not the lowest
winds its share up to its bound, and may take seconds to come down when it next becomes the lowest.

## A few hogs never reach the log's limit

Two hogs fill their own tails first, and then stop for a whole batch at a time. Holding such a disk
to about the speed of its batches:

| | Seconds, against the mean | p99 of 1 MiB writes | Mean |
|---|---|---|---|
| stop at the cap, three runs | −100% to +92%; −54% to +51%; −54% to +65% | 0.6 to 2.5 s | 17.2 to 17.5 MiB/s |
| paced, two runs | −14% to +20%; −13% to +23% | 0.56 s | 15.6 to 16.4 MiB/s |

The paced runs were still draining the tails that the opening rush had filled.

## The pool's line

A host knows the pool's state a second late, and hosts do not know of each other's writes. Keeping
the logs' whole capacity free would be safe but for small writes, which take eight times more in the
pool than in the log, and would leave a small pool no room at all. Instead each host may have only
its part of the slack unseen at a time.

The first margin assumed that free space can be divided at will. A pool filled with single sectors
then stuck for good, with 2 to 4 MiB free on each node and segments of up to 4 MiB to place. The
margin now holds a segment and a half for each node, and the test fills a pool both ways.

## Waves among long writes

The swing in `mixed` was mostly not the controller's. Counted by group, the twenty disks with 1 MiB
writes finished between 0 and 18 MiB a second, in waves of 5 s. They began together and earned the same
share, and the random deposit shifted only one 256 KiB record of each write. A long write now pays for
up to 1 MiB at once.

| | Seconds, against the mean |
|---|---|
| paid record by record | −26% to +30%; −25% to +34% |
| paid at once | −14% to +27%; −24% to +27%; −21% to +23% |

The last three runs had 512, 1,024 and 64 MiB of host memory, and the load average was between 80 and
145. What remains in the first of them is one slow rise, about 60 s after the start, whose cause I
have not found.

## Keeping the pools busy

With two hogs, a batch of four segments went to two groups drawn at random, so a node often stood idle.
Then the batch's map pages queued behind the other disk's segments, while its own disk sent nothing.

| `few`, one run each | Pool writes, against their cap |
|---|---|
| as first built | 74% |
| a group for each segment, favouring nodes with little queued | 88% |
| and small segments pass large ones on the node | 97% |

With 9,000 disks on 6 hosts, batches are small and spend their time waiting for syncs and commits.
Running 32 at once on a host, instead of 8, took the pools from 80% of their cap to 99%. The same limit
held up the removal of attached disks, each of which is destaged first: `bench/cleaning.py removal
--clones 2830` went from 9.3 s to 5.0 s, in one run each.

Later, hosts' care for slow pools [left sound ones idle](idle-pools.md).

## Rising by degrees

Destage by reference made the waves worse, since pinned chunks leave the log and come back by the dozen. The `crowd` drill
is the 9,000 disks at an eighth of the scale. Its trace showed the room going from 36 to 61 MB in one step, the
target doubling, and the held disks all leaping with it. Each figure is a seed's worst second, from the mean.

| The target | Seeds 1, 2, 3 | |
|---|---|---|
| follows the fill at once | 101% (seed 1) | |
| is smoothed both ways between fills of 0.35 and 0.96 | Stopped early; one seed was 90% over | It fell too slowly for a rush, which the log then refused, and rose too slowly after one: seconds of 26 writes, then 19,266 when a grant was lifted |
| falls at once, and rises 4% a second at a fill of 0.55, faster below | about 15%, 25%, 21% | A healthy log is half full, so a pool that had become 100 times quicker was still throttled after 15 s |
| rises faster the longer that far more is wanted | about 55% in all three | Room that has just come free looks the same as a quicker pool |
| rises faster the longer that the log keeps up | 44%, 52%, 60% | Likewise |
| **rises faster once releases are 30% above what they were under strain** | 21%, 26%, 20% | One seed still misses 25% |

Seed 1 gave 32% once the host's window and compression had been added. All but the last were temporary patches. With the third came the rule that no grant is lifted while any host
reports a waiting disk. Low intake had been taken for low demand, when the disks were merely in debt.

## A shortage that was one burst

In the `frozen` drill, one seed of four had a second with a write p99 of 245 ms, half a minute after the fault. The log was 57% full and
keeping up. One 50 ms sample of the intake had passed the target, which began a shortage, and accounts open nearly empty. A shortage now
needs an average over 0.3 s to pass it too.

## Credits and compressed records

Once the log held records compressed, the overload drill fell from 98% of the pools' speed to 80%. The governor divided live
credits, which are guests' bytes, by the log's room in stored bytes, and so saw a log several times full. The room is now
scaled by the live records' own ratio. Data that compresses eightfold then gave 91%, on a log a quarter the size, so the two
are not the same run. I have not found the rest.

## Settling, and a first look at tiny logs

The tables are of temporary patches, in virtual time.

**Settling causes the crowd's swing.** In `crowd` and `overload-packed` a log takes under 4 MiB/s because its guests are held back, so the
settler finds it quiet. Pinned chunks come back, the room doubles, the log asks for no destage, and the measured speed of release falls. At full scale logs
are never that quiet, which may be why 9,000 real disks swung by only 11%.

| | `crowd`'s worst second, three seeds | `overload-packed` |
|---|---|---|
| With the first two changes for tiny logs, below | 32%, 44%, 18% | 95% |
| And the log's room counts as growing over 60 s, or 240 | 9%, 40%, 35%; 13%, 28%, 33% | 91% |
| Instead, no log is quiet while a host reports a disk waiting for credits | 13%, 11%, 10% | 96%; 94.9% at a later commit |

The last row is what was built. With all the changes of the next section, `crowd` gave 11%, 9%, 11% and 9% in four seeds, and `overload-packed` 95 to 96%.

**Tiny logs.** I ran 20 disks on logs of 4 MiB with three copies, and stopped the manager for 2 s in every 15. Pins leave such a log three
chunks, which turn over five times a second. It is often full for a moment, and each time its grant falls to nothing. After a stall its target rises by 4% a second.

| | Of what was asked, in the worst 10 s from 3 s after a stall |
|---|---|
| As it is | 70% |
| The target rises by 40% in each turn of the log | 86% |
| And a log that turns over quickly has no brake | 100%; 41% at a later commit |
| Instead it brakes on its fill over 0.3 s | 40%, 97%, 100%, 78% in four seeds |

The bad runs level off at 400 writes a second with the logs half empty and the grants ample. That is one write for each disk in 50 ms, the pause before
a refused record is sent again. So I suspect the appender, and not the governor, but did not confirm it.
That was a wrong guess.

## Shares that stayed low

The drill `tiny-logs` is that experiment. Its trace, and one look at `status` during a slow `bench/cleaning.py churn`, showed four faults.

| Fault | Now |
|---|---|
| After a stall the target rose by 4% a second, which suits a log that turns over in 10 s. These do so four times a second | The rise grows with the square of the turnover, for a log that turns in under 5 s. It is taken at the best speed of the last 30 s. The brake is lifted by degrees under 2 s, and half a log is enough to measure releases by |
| A spare got a grant during the stall. It took no records, so nothing raised its share, and it never let go because disks were waiting: for its own grant. That was the level run | See the next row |
| A share was bounded by twice the busiest disk's bytes in a second. Among 2,000 clones that write in bursts, none writes much in a second, so the share stuck at 2.3 MiB/s for a burst of 1.2 MiB, with the log 7% full | Hosts tell a log when they wait and its grant is their lowest. The bound is then off, while the log is under its set point. Another log's share is held, and sinks by a tenth a second |
| With 16 records out for each disk, a full log took later records and refused earlier ones. Nothing can release those, and all were sent again every 50 ms | A refusal cuts the host's window to half of what that disk has out |

| Each row adds to the one before | Writes after the worst stall, of those asked | The longest write; a stall is 2 s |
|---|---|---|
| Before, seed 1 | 65% | 26 s or more |
| A rise and a brake that follow the present turnover; four seeds | 60%, 82%, 76%, 100% | up to 29 s |
| An unused log's share may rise | 70%, 100%, 83%, 100% | up to 14 s |
| The best turnover of late, and a shorter measure; six seeds | 100% | not taken |
| Hosts name their lowest grant, in place of the rule for unused logs; three seeds | 97%, 99%, 100% | 4.0, 6.2, 2.2 s |
| The bound returns at the set point; seven seeds | 100% | 2.0 to 5.2 s |
| **Refusals cut the window** | 100% | 1.9 to 3.5 s |
| Refused records outside the window are not sent again (not kept) | 100% | 1.9 to 3.7 s |

The rule for unused logs is in draft A. Naming the lowest grant was a little worse for tiny logs by itself, but it alone cures the clones in bursts.

On real processes, seed 325 of the promises' check has logs of 4 MiB and three copies. Its storm now ended 76 s after the faults, against 96, and
booted in 37 s. The longest write with no fault fell from 28 s to 14. Those were writes of up to 1 MiB, queued several deep during the boot, when shares were mostly
0.1 to 1 MiB/s. That is one run on a busy machine, with the last change in it. I did not find how much of that is the pools' own limit.

## Runs before these changes

Single runs of `bench/overload/run` at ee50c2d, with pools capped at 32 MiB/s and their files in memory.

| Scenario | Result |
|---|---|
| `crowd --hosts 24 --log-mib 512 --settle 30 --seconds 170` | Seconds from −30% to +56%, in waves of about 13 s; pools at 102% of their cap; Jain index 1.0000 |
| `crowd --hosts 6 --log-mib 512 --settle 30 --seconds 40` | −16% to +19% |
| `mixed` | Jain index 0.9999; p99 of light writers 5.2 ms, of readers 3.0 ms; slowest snapshot 53 ms and takeover 1.03 s, as without load |
| `limits --hosts 4 --settle 30 --seconds 30` | Weight 3 got 3.00 times weight 1; limits of 80 and 100 KiB/s gave 80.0 and 100.0 |
| `few --hosts 2 --destage-mib 16 --settle 30 --seconds 35` | −10% to +12%; pools at 97% |

## Zeroing parts of blocks

Zeroings passed the pool's line uncharged, so that a full pool could be emptied. But one that covers part of a block
stores the rest anew, and 3,000 of them left a disk that could never destage. Such a record needs room, so it must wait, fail or
be dropped. Dropping is allowed for a trim, but ours read back as zeros. Waiting has no end in a full pool. So it gets ENOSPC as a
write does. A guest with misaligned partitions makes no other kind of trim, so a long one first zeroes its whole blocks. A
reserve for zeroings would only have put the same choice off.

Zeroings of whole blocks were then counted and never refused. But each can add a few bytes to a map. With full pools of
64 MiB, 0.4 million scattered ones on a clone did no harm, and 2.7 million on four left all four unable to destage or detach.
A host cannot cheaply tell which of them free something, but if they do, the pool stops being full. So while it is full,
each host lets through its part of half the margin, at 64 bytes each, and then refuses those under 1 MiB. The same run now
gets ENOSPC after 85,000, and every disk detaches. Larger ones always pass, so there is always a way to free space.

That narrowed promise 5, and [a reserve and a look at the map](trims.md) have since replaced it.
