# Upgrades start from 0.6.0

## The problem

Four releases were kept compatible, in about twenty places. Five callers took `kInvalid` for "an old peer that knows no such call", and so
took a real refusal for success: a failed trial write passed, and a log counted as fenced. Two known losses needed an old program to be
running: a manager of 0.5.0 believes one damaged member of etcd, and a host of 0.4.0 records holds without their later protection.
A model found these by reading.

## Telling 0.5.0 from 0.6.0

Neither states a version. Both state level 2, as 0.4.0 does, and their handshakes and records are the same.

| Option | Verdict |
|---|---|
| The level | Cannot tell them apart. It does refuse 0.3.0 and earlier |
| Fields that 0.6.0 added | Each is sent by one role, at rare moments: a roll call, a failover, a migration. Nodes have none |
| The version among the metrics | Those are optional, and their addresses are in no record |
| A new version of the handshake's terms | 0.6.0 refuses it too |
| How a request with a wrong checksum fails | Chosen. 0.6.0 changed that from `kDamaged` to `kUnavailable`, in the one function that every server uses, and no handler runs |

So that only old peers pay the round trip, new programs mark the last byte of their terms, which 0.6.0 reads as the route's padding.
It then finds the routes unequal, so a connection between the two versions on one machine stays encrypted.

This works only on a server. No request of 0.5.0 differs from that of 0.6.0, so a manager calls back each node and host that registers at
level 2, and refuses it from then on. It is served until that call ends: about 50 ms in the trial below. An old command line
cannot be called back, and is served.

A new manager exits only if most managers are old. Exiting for any old program would let one forgotten machine keep the managers from starting.

A node or host below the cluster's level is now refused as well. Before, it lowered the level, and met forms that were already written.

## Tried against a real 0.5.0

On one machine, with three managers, nodes and hosts:

- In a cluster of 0.5.0, a new manager, node, host and command each exited 1 within 0.1 s, naming the step.
- In a cluster of 0.7.0 with one machine's records still at level 2, its node, host and manager came back as 0.5.0. The first two logged the
  step, `status` named all three as refused, and a disk was read meanwhile. Started as 0.7.0, they rejoined.

## What stays

- `Form::kInterleaved`, `Loss::from_words`, and the handling of records that lack newer fields read stored data.
- `unpacks`, `takes_detours` and `takes_changed_*` are no longer read, but are still set, since 0.6.0 reads them.

## Tests that changed

- The two that kept patches and straight writes from a host of level 0 went with that code. Such a host cannot register.
- The stand-in nodes of the managers' tests had passed their trial writes and fences by not knowing the calls. They now answer them.
- `Failover.ManagersThatRestartGoOnHoldingBackSuchADisk` restarted the managers once any disk was held back. One more task in the manager
  shifted the seed's schedule, a disk that only kept the fatal one company came first, and two more hosts died. It now waits for the fatal disk's own hold.
  A restart before that is the subject of the test after it.
