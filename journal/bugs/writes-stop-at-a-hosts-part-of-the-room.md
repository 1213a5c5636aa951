# Without a manager, writes stopped at a host's part of the pool's room

**Found by.** Recorded during development, and then shown on real processes by an independent tester, a model.

**How it showed.** With the manager down, one of three hosts stopped at a third of the room, with its logs far from full.

**Cause.** A host takes only its part of the room until a view shows what all have taken, and only managers made views.

**Fix.** After 5 s without a view, each loop that has disks asks every log and pool for the figures that `top` uses, and puts them into its last view.
The rule is then the usual one. A node that does not answer counts as down. Such figures never cause ENOSPC, and never give more room than the last view had.

An earlier release's host would keep its whole part however much the others took. So the figures are ignored for ten minutes after a log has heard one, and while a node is of such a release.

**Cost.** Two small calls to each node from each such loop, once a second, or every 10 ms times the number of hosts. Writes that reach their part within 5 s pause for the rest of those.
If a node stops during the outage its room no longer counts, as under a manager.

**What remains.** A host that reaches neither a manager nor enough pools keeps its last part, as it always has when cut off.

| Rejected, on paper | Why |
|---|---|
| Going on while the room exceeds the logs' size | Records are packed, so a log can owe hundreds of times its size |
| Dividing the room among the logs | It gives less than before where hosts use their logs unevenly |
| A new cluster level | Logs can tell without one |

**Tests.** `KnownRoomFaults.WritesGoOnWithoutAManagerWhileLogsAndPoolsHaveRoom`, which was expected to fail. `HostsThatTakeTheRoomInTurnWithoutAManagerTakeNoMoreThanThereIs` holds what the fix could break.
