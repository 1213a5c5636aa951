# A rack dies in a storm

**Problem.** When a rack died, every tail that had lost a copy was destaged within 20 s, and every tail that was taken over at once: `Destager::last_record_` started at zero, so it
counted as idle. A disk that the failover had placed then moved again to its VM's host, which cost a second of destage and a second of lease.

**Targets.** The last lost desktop writes within 3 s. No survivor waits over 50 ms with links a fifth full, or 100 ms at two fifths. **The first is met but at two fifths. The second is met on half of the seeds, and the third on none.** [Trickling](trickling-lost-copies.md) has since shortened those waits.

## The drills

`millpond_sim drill rack`, `rack-0.2` and `rack-0.4`: 64 desktops, 16 hosts and 8 nodes in four racks. One rack loses power at 50 s, etcd has no leader for 1.5 s, and a platform picks new hosts at 2 s.
Nodes' links have no limit, or were that full before. They carry about 5 and 2.5 MB/s, so one packet holds a link for 2 or 4 ms. All figures are ranges over seeds 1 to 4, in virtual time.

| Drill | Code | Last lost desktop writes, s | All tails have their copies, s | Survivors' longest wait, ms |
|---|---|---|---|---|
| `rack` | Before (2c7f167e) | 3.1 to 4.4 | 21 to 23 | 4 |
| | After | 2.0 to 2.6 | 5 to 7 | 4 to 5 |
| `rack-0.2` | Before | 8.4 to 17.8 | 22 to 23 | 116 to 189 |
| | After | 2.2 to 2.6 | 12 to 14 | 46, 47, **76, 80** |
| `rack-0.4` | Before | 14.8 to 23.6 | 43 to 57 | 2,400 to 5,100 |
| | After | 2.6, 2.8, **3.3, 3.4** | 53 to 63 | **218 to 1,025** |

"After" also has that morning's other changes to attaching and to confirming reads.

For a while the drills had an image that compresses fourfold and a `repair_delay` of an hour, as the model had with which this was designed. That is easier: fetching ahead takes a quarter of the bytes, and the cleaner does not move the image meanwhile.
It was a change of workload, and was taken back. In that form, at 8d63a24f:

| Drill | Last lost desktop, s | Longest wait, ms |
|---|---|---|
| `rack-0.2`, 12 seeds | 2.6 to 3.0, and once 3.2 | 28 to 83; within 50 on 2 seeds |
| `rack-0.4`, 4 seeds | 2.9 to 3.3 | 172 to 819 |

## Each change

In the order in which they were made, on one or two seeds. Runs that differ in anything differ by tens of milliseconds, so a small gain cannot be told.

| Change | `rack-0.2`: last desktop, s; wait, ms | `rack-0.4` |
|---|---|---|
| None | 8.4 and 9.7; 189 and 182 | 18.6 and 23.6; 5,061 and 2,438 |
| A long or taken tail is handed over at once, and no lease is waited out (b2958b4e) | 11.2 and 8.2; 266 and 209 | 13.6 and 25.1; 8,254 and 6,152 |
| A destage for a lost copy yields to pings, a taken tail is not idle and knows its holders, and an epoch's end takes its own turn | 2.9 and 3.3; 131 and 114 | 3.2 and 3.0; 797 and 348 |
| Hosts do not fetch ahead together as etcd returns, and send their full frames out of step | The second after the election: from 131 to 46 | From 181 to 75 |

So the quick hand-over gains nothing while the links are full of destages. By itself it takes a move with a slow destage from over a second to under 0.2 s (`Handovers`).

The rest were measured in the easier form:

| Change | Effect |
|---|---|
| Three pings of only the nodes that the destage will load, in place of one of all the epochs' members | `rack-0.4`: from 442 to 246 ms |
| A log that is merely late still counts as a witness, and earlier terms' epochs need none | `rack-0.4`: the last desktop from 5.1 to 3.0 s. A hand-over had fallen back on a destage |
| The pause after etcd returns, left out again | `rack-0.2`: from 54 to 97 ms |
| Holders from the survey, left out again | None seen. They save a round trip for each segment, which a test counts |
| The 2 s in which a taken disk with no guest is left alone, left out again | None seen at a fifth. At two fifths a trace showed tails being fetched in vain, beside the surveys |
| A tail's age does not end its yielding | Not measured by itself |
| An epoch's end takes its own turn | Not measured: 16 hosts never run short of turns |
| The deal moves one host in 32 in each round | A quarter of the logs of 128 hosts have their share within two minutes (`DealingToMany`). At one host a round that is over four, by arithmetic |

## What limits it

From traces of every packet that met a queue.

- **At a fifth, the surveys.** Six replies of 166 KB leave one node together, and each guest's answer waits a round of their packets, twice. Packing the headers would shorten that.
- **At two fifths, one segment fills a link for seconds.** The pings keep it to about one a node. But hosts then avoid that log as slow, and seven hosts' appends filled one spare by themselves. Boot sets being fetched ahead gave waits of 79 ms before any fault.
  The cure would be to pace a segment's bytes below the link's room. Real connections are paced, from 12 MiB/s, and the simulator's are not.

## Not chosen

| Idea | Why |
|---|---|
| A fixed spread over `repair_delay` | It leaves tails on one copy while links have room |
| Repair's whole pace, which sets a speed | It changes once for each transfer, and a destage is a few large ones. Only its test for a late ping is shared: `pool::Delays` |
| No long call to a link that has a queue (632e4a89) | 46 to 68 ms against 60 to 83 on four seeds at a fifth, but 340 against 220 on one at two fifths |
| Hedging after 50 ms whatever the budget | Not built. In the first second after the loss no survivor waited over 54 ms, even at two fifths |

## Wrong guesses

- **That the wait for a lease did nothing else.** A wiped log calls itself damaged for a disk until its next look at the metadata, half a second later or more. A takeover just after `accept-loss` then declared a loss again. The log now says that the damage is from before its boot.
- **That a log asks for destages when a third full.** It asks from 22%. A third is reached only when it is backing up, which is when a taken tail must stop yielding.

## Why no lease is needed

A host that confirms reads answers one only after `copies` logs have granted a request that was sent after the read came. A takeover fences at least one of those before it serves.
So the read came before the new owner's first write. The one answer that rested on a lease alone, opening a disk with no manager, now confirms too.
A host of 0.8.4 does not say that it confirms, and its lease is waited out. A node of 0.8.4 waits out every lease.
