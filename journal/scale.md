# Spreading hosts over the logs

All disks of a host share one log set, so that their records share messages. A log therefore serves only
a few hosts, and each host first chose its own by rendezvous hashing. Few random draws are uneven, and the
busiest log saturates first. A model, with four equal hosts to a node and two first choices each, gave
this for the busiest log over the mean (200 draws each):

| Nodes | 3 | 6 | 12 | 24 | 100 | 1,000 |
|---|---|---|---|---|---|---|
| Busiest | 1.20 | 1.41 | 1.57 | 1.72 | 1.99 | 2.34 |

By arithmetic, 24 nodes would then carry 70% as much each as 3 do, against a target of 85%.

## Options

- A set for each disk would be even, but records would no longer share messages. Not built.
- Numbering the hosts and walking a ring needs a stored number, and moves every host when a node is
  added. Not built.
- Choosing by reported load would follow real traffic, but every move costs an epoch and a destage, and
  hosts would herd. Not built.
- Hashing with bounded loads needs the list of hosts, which managers already have. It stores nothing, and
  all managers get the same answer. This is the one kept.

## What went wrong

The first version, 6e34420, passed its unit tests and changed nothing: `bench/balance.py` still showed 1.58
at 24 nodes. I blamed hedging, since the machine was busy and each write had about 2.7 copies, and dealt
the spares too. It then showed 1.91. The real cause was that the manager had moved the heartbeat away
before it looked there for the host's name, so no host was ever dealt anything. A test now follows the deal
to the hosts. The spares are still dealt, since hedges are real load, but that part was not measured alone.

## Result

The busiest log over the mean, in bytes, on one busy machine. Node ids are random, so runs differ.

| Nodes | 3 | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| Hosts choose (1725ce6), two runs | 1.03, 1.11 | 1.31, 1.18 | 1.55, 1.43 | 1.60, 1.53 | 1.98, one run |
| Managers deal, one run | 1.13 | 1.15 | 1.16 | 1.07 | 1.19 |

This is balance, not throughput. Machines for the runs at several sizes, and for the whole site, could not
be had, so neither was made.
