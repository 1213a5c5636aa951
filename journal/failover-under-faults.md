# The new failover, under faults on real processes

A tester who wrote none of it tried to break [the attach that takes over](attach-is-the-takeover.md), overlapping rounds of confirmation, [trickled copies](trickling-lost-copies.md),
the cache's loan, and the cluster that gives way. **No run lost a write, read a stale or wrong byte, or had a second writer.** The loan took a host past its memory, and the checker had two faults of its own.

All ran on one machine of 32 cores with a load of about 120, so the times say little. *Far* means that a proxy held what hosts and nodes sent each other for that long each way, and up to half as long again.
It held one piece in 300 for up to 30 ms more, and one in 6,000 for up to 2.5 s.

## The loan went back too slowly

A host of 512 MiB read an image until it was at 447 MiB. Then 64 clones wrote 8 MiB each at once, 256 KiB at a time, on eight cores.

| Program | Peak of each run, MiB |
|---|---|
| With the loan unused | 455 |
| It gave back 16 slabs in a turn of its loop | 574, 573, 551 |
| **It gives back all that is wanted in one turn** | 510, 495, 497 |

My first guess was that 20 ms between looks is too long. A trace showed the host growing for 150 ms on end: each turn of a busy loop took in more than had gone back.
With 16 to 32 clones the peak stayed within the program's and the loops' allowances, and the existing test has eight. The loop now stands still while it unmaps, which I did not time. A loan that ends with the boots still goes back by turns.
It is still a look every 20 ms and no reservation, so a host that is far quicker to fill, or whose first loop gets no core, could overshoot.

## The checker

- **`--upgrade-from` could not start**, since it gave the release `--cold-after`. No test runs that option.
- **It called a wait that is required a false listing.** A node was wiped while its partner's pool gave read errors. Its blank pool [waited](../docs/drives.md#mounts), as in 0.8.4, and was up 1.6 s after the errors had ended.
  Listing it as up would count a node that serves nothing. So the judge lets that node alone be down, until 3 s after the errors. Promise 7c does not name this case: it rests on an empty disk catching up before it answers.

## What was tried

| Aim | How, and seeds | How much |
|---|---|---|
| Takeovers under load | Recorded guests, with forced attaches, snapshots, resets and migrations. Any process was killed, frozen or cut off. 4101, 4111, and 4103 far by 0.8 ms | 319,000 changes and 162,000 reads judged |
| The same, with storage lost as soon as health was `ok` | 4108, far by 0.7 ms | 110,000 changes, 63,000 reads |
| Two platforms at once | A host with 24 disks was killed, frozen or cut off. Two attaches, four snapshots and two resets raced, while managers, a member of etcd, a node or the taker failed, or the host returned. 4104, 4107 far by 0.6 ms, and 4113, in which etcd's leader always died | 54 losses, 1,146 takeovers that wrote, 216 snapshots |
| The pause for the client | 18 kinds of command or client, among them a rename, a namesake, a migration and two clients. Each met a stopped or killed taker, an outage of etcd, the managers or the nodes, and a wiped node | 324 disks |
| Stale reads | The old owner kept its logs, or some, and was read from throughout the takeover. 4109, far by 0.9 ms | 75 takeovers, 111,000 reads |
| A second fault at `ok` | A node was wiped under tails of 6 MiB. At the first `ok` another was, and every host was killed. 4105, and 4106 with the manager, two nodes and a host of 0.8.4. Far by 5 ms | 20 rounds of 8 disks |
| Waiting behind a paced tail | Nine kinds of use, on a full link of 200 Mbit/s, for an own and a taken tail of 8 MiB | None took over 3.9 s. Health was `ok` after 70 and 25 s, with a repair delay of 75 |
| Upgrades | `tests.promises --upgrade-from`: 4102 with racks, and 4112 | 158 faults |
| Lost and damaged etcd, and nodes that are added and removed | `tests.promises`, 4110 | 53 faults |
| A real cluster must not give way | A node with another cluster's drive kept starting, before and beside the real nodes | It exited, and `metadata recover` was refused |

In 4101, 4102 and 4103 the managers crashed at the final `check`. That program had been linked with a stale object file. Every `check` that was run after compiling it again passed.
In the first pass over the pause I expected a plain detach to end an unopened attachment, and a migration to outlast its source's start. Neither does, nor did before.

**Not tried:** cleaning and moves between loops behind a paced tail, but by chance; an etcd that loses only erasures; attaches through the API; and the fair queue's shares.
