# A node that had returned seemed full

The simulator's seed 182 failed in two builds, last at 2018fb11: "writes that d1 has acknowledged have no room: the pool is full". Its pools of 256 MiB held about 100 blocks.
Two bugs met in it. Two changes of that day to the pool's limit were suspected, and had no part.

**The view.** A lost node's pool is shown as full, so that nobody waits for its room. The rebuild did that by promising the node its whole pool, and renews its promises once a round.
A round lasts until its last commit is answered. Here one began as etcd came back, and its ten moves took 2.7 s. The node returned 0.7 s into it, and was shown as up and full for the rest.
With three other nodes down, every group that could be reached had that node in it.

Now the rebuild only says which nodes are lost, and each view shows such a node as full only if that same view has it absent. Renewing the promises beside the commits would have shortened the gap, and not closed it.

**The obstacle.** An owner notes that its destage lacks room once that has lasted for 5 s, and from then on refuses some requests. But it counted from its first failure of any kind: here a batch whose reads had taken too long, 45 s earlier.
So one refusal was enough. The same clock decides that data is missing after 10 s, and that a page of the map is lost after 30 s.

Now each kind of failure has its own clock, and a success resets all. One clock that starts again whenever the kind changes would never run out while two kinds take turns.
A shortage that follows another failure is noted up to 5 s later than it was.

| Test, which fails without its fix | |
|---|---|
| `LostPools.HaveTheirRoomAgainThoughTheRebuildStillWaitsForItsCommits` | The view |
| `PassingShortage.DoesNotCountFromAFailureOfAnotherKind` | The obstacle |

The seed itself shows neither in later builds, since its trace has moved. An outage of etcd alone does not stage the second: a batch waits through it without failing.
