# A repeated attach held the failover for ever

**Found by.** An independent test of the failover, by a model, on real processes, before any release had it.

**How it showed.** A host with eight disks was killed, and they were attached on a host that ran, but whose port for orders was closed. No disk moved while the command ran.
A platform that repeated its call kept them down until the port was opened, 25 s later. That breaks promise 11.

| Until all had an owner, s; one run each | d517da58 | 147319d1 | Fixed |
|---|---|---|---|
| `disk attach`, with connections refused | 3.1 | 13.5 | 4.2 |
| `disk attach`, with packets dropped | 3.8 | 11.2 | 6.1 |
| `bulk/attach`, repeated, with connections refused | 3.0 | Never | 3.0 |

The machine's load was over 100.

**Cause.** Since [an attach goes first](../a-racks-attach-goes-first.md), its manager tells the failover which disks it is taking, until it has finished none for 2 s. That time began again with each attempt, and a client repeats an attempt that fails.

**Fix.** The failover judges progress itself: a command's word counts for 3 s after the loss is first read, or after any lost disk has left. The command's own clock is gone.
That alone would take 4.5 s, so a manager also says nothing of disks whose new host has failed its last order.

**What it costs.** One command that is stuck now holds its disks for as long as another gets on with other lost disks.

**Still open,** as known issue 173. The first unanswered order takes 2 s to fail, and the failover then gives the command's host one try of its own. That is slower than d517da58, which also missed the 3 s.

**Tests.** `AttachAfterALoss.IsOvertakenThoughAPlatformKeepsRepeatingIt` and `IsNotAwaitedForAHostThatOrdersDoNotReach`.

**Also measured.** Survivors' epochs wait during a takeover. If a second node stopped meanwhile, their longest writes took 0.14 to 0.22 s in five of seven rounds, against 0.05 s at most in six of seven before. The seventh took 0.8 s in both.
