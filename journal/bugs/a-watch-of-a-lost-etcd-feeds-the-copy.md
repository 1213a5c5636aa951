# A watch of a lost etcd fed the nodes' copy

**Found by.** Real processes: two managers, 3,000 disks, and etcd wiped and recovered twice, with a kill in the midst of each recovery.
The second `metadata recover` exited 0. A quarter of a second later a manager logged "a node has other changes", and nothing was served.

**Cause.** A manager keeps its watches of etcd open, and finds one again by the last revision that was taken from it. One that had heard a change just before etcd died
still held that change. A recovered etcd counts from 1, and two recoveries of about as many records end at about the same revision. So the old watch was chosen,
and gave a change of the lost etcd as the new one's. Watches that had been left were dropped, but only after the choice. The feed's check of a new session passed, since it reads the new etcd.

With two managers the nodes notice that their changes differ. With one, by reading, the copy would silently hold an old commit in the place of a new one, until the next recovery served it.

**Fix.** Watches that have ended, or been left for 3 s, are dropped before the choice. The second covers a machine that dies without closing its connections.
Dropping only the ended ones would miss that.

**Test.** `Watches.GiveNoChangeOfAnEtcdThatHasBeenReplaced`, on a real etcd, got "former" before the fix. The simulator could not find it, since its store has no watches.
That this watch caused the failure on real processes is inferred from their logs. It was seen once: twelve plain recoveries of the unmended program did not bring it back.
After the fix, seven recoveries with kills in their midst lost nothing.
