# Background work in a storm

All runs were on eight cores of a machine whose load was 40 to 140. So counts can be trusted here, and latencies cannot.

## What etcd was asked

480 synthetic desktops on a first morning made about 27 transactions a second, and 50 reads, each of two members. The commits were boots' reports (about 55 a second), destages (up to 250) and marks (17).
Of the reads, 20 a second were boots' reports, and as many again were hosts' looks at the images.

| Change | What it does by itself |
|---|---|
| Commits at leisure | 200 commits a second that can wait make 4 transactions a second (`Store.LetsCommitsThatCanWaitShareFewTransactions`) |
| A log's request for records that are on their way starts no destage | A fifth of all destages had been such, with 10 records each against 130. They were also never at leisure, and so took the others along: 27 transactions a second |
| A report reads its image from the manager's memory | 20 reads a second became none. The commit compares the record anyway |
| The catalogue is updated every 125 ms at most, not 50 | At most 8 reads a second in place of 18. A host hears of a boot up to 75 ms later |

Together, in one run of each, etcd's log took 10 entries a second in place of 27, and its members got 69 requests in place of 126. etcd and the manager used 7.7 µs for each request of a guest, against 12.0. Both runs were short of cores.
These figures are from before 0fc64534, when [most reports of boots timed out](bugs/rival-commits-each-waited-at-leisure.md) and so made no entry. They may overstate the gain.

**Sending the lane at once** needs no message. The host sends the commit again, not at leisure, and takes the first answer. The other copy is then one whose answer was lost, which [commits](exactly-once-commits.md) already allow for. Managers of 0.9.0 ignore the flag.
An empty commit as the signal could overtake the waiting one in the manager's checks. A beat kept by hosts' clocks would have needed those to agree.

**Not done:** answering the catalogue from memory too. A host that changed managers could then see the revision fall, and would empty its cache.

### Where waiting cost something

| First version | What showed it | Now |
|---|---|---|
| Any tail older than a second waits | A light disk on a log of 4 MiB no longer outlasted a stall of 1.8 s, on one seed of 20 | It must be 5 s old, unless the host has eight tails or more |
| It waits while logs ration writes | `overload-packed` fell from 93.5% to 90.3%, and to 93.0% if only guests' waits counted | It does not: 94.1% |
| Every host stores its marks twice as often | `narrow-nodes-3` and `-killed` missed their limits, and three hosts save no transaction | Only with eight hosts or more |

With the doubled marks, `TrueRoom.WritesThatWaitForTheirNumbersDoNotOverrunThePool` also took 1.6 records more than the room, where one is allowed. That was [a bug of its own](bugs/room-is-given-twice-while-records-are-late.md).

### Whether the tests notice

Each part was switched off in turn.

| Without | What fails |
|---|---|
| The wait in the store's lane | `Store.LetsCommitsThatCanWaitShareFewTransactions` |
| Its exception for commits that are awaited | `Store.ChecksFailuresTogetherAndLetsUrgentBurstsPass` |
| The flag, or the second copy | `MetaTest.ACommitAtLeisureThatIsHurried...` |
| Destages at leisure | All of `WaitingCommit` |
| The hurry when the disk's lock is asked for | `WaitingCommit.DelaysNoSnapshot` and `DelaysNoDetach` |
| Gentle settling, or its exception for full links | `SettlingPolicyTest.AQuietLogIsSettled...` |
| The doubt after a hurried copy has failed | **None did.** An applied commit would have passed for a conflict. Now `MetaTest.AHurriedCopyThatFails...` |
| The destager's own hurry | **None did.** Now `WaitingCommit.DelaysNoRushOfWrites` |
| The shorter pause between marks | **None did.** Now `StoredMarks`, which finds marks 491 to 500 ms old at most, with three hosts or eight |

No test says that boots' reports go at leisure.

## Settling while guests write

A quiet log is settled at 32 MiB/s, with two readers, until no guest has written for 2 s. That is eight times what a quiet log takes.
**No gain could be shown.** On the real drive one guest wrote 100 blocks a second while three nodes settled 400 MiB that another had left:

| | p99 of its writes, ms | The longest | Settled after, s |
|---|---|---|---|
| Flat out | 11.4; 5.2; 8.5 | 58; 14; 12 | 3; 3.6; 4.3 |
| 32 MiB/s | 8.1; 7.5; 8.3 | 24; 11; 12 | 9; 8.7; 10.2 |
| 16 MiB/s | 5.3 | 15 | 10 |

The first run of each row covers 16 s, and the others only the settling. The wait for cores hides the rest, and the drive never stalled: the 25 ms that led to this came after a burst of many gigabytes. Measure it there before relying on it.

The speed is fixed because the log's own timing of its drive says nothing when writes are sparse. Pacing also while the links were full made `narrow-nodes-killed` and `tenants-apart` miss their limits, so then it settles flat out.

## A long storm

With 720 desktops and logs that wrap, of the CPU that hosts, nodes and the manager used:

| | Part |
|---|---|
| The pools' threads, mostly settling | 11%: writing the pool's file 4.6, most of it new pages of memory; reading the log 2.2; two copies of each block 2.4 |
| Hosts' threads for building destages | 1.3% |
| The manager | 3.6%, and etcd twice that beside it |

So all background work is about a fifth of the storm, and no single part of it that could go is over 3%. By that count, taking it all away would move the knee from 600 desktops to about 750, not to 960.
One thing grew with the log: the settler went through all unsettled segments twenty times a second, though none was due. It now rests 20 µs for each that it passed over. With logs of 1 GiB that had cost 0.4%.
