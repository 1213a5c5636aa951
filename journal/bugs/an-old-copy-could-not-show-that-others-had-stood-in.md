# An old copy could not show that others had stood in

**Found by** reading, by a model, when [voters](../voters.md) were built. It was known issue 91.

**How it showed.** One of two nodes died, and a new one stood in. Then etcd was lost, and only the dead one came back. `metadata recover` exited 0 with its copy.
Nodes that had been given up with `node remove --force`, and pools that had not been mounted, did the same.

**Cause.** A recovery asked only nodes, and the one that answered had the same drive as if it had been the last to die.

**Fix.** Each manager keeps a *memo* beside its certificate: a state that has counted, and that has the last change to the nodes, the voters or the leap.
Nothing counts on a stand-in before the memo of the manager that counts it has been written. A recovery asks every manager, and takes no earlier copy without force.
No recovery that may go ahead is refused by that, since it must give every state that has counted.

| Option | |
|---|---|
| Let no node stand in until the dead one is removed | A cluster of two would stop for an operator. And a removed node's copy is as blind |
| Demand `--force` in a cluster with no domain to spare | One lost machine would then end every credential |
| Write the memo at every commit | A sync of `/etc` in each. Between changes to the holders the copies speak for themselves |
| **Write it when the holders change** | Kept |

**Cost.** One small file, synced at a manager's start and when a node joins or leaves. Commits wait for it only while a node stands in.
A manager that does not answer costs each of a recovery's surveys a second. Nodes that are all put back to old images, without their managers, now need `--force`.

**What stays, and why nothing can mend it.** Take two histories. In the first, node b and its manager stop, d stands in, and then every other machine is lost. In the second, all stop at that same instant, and the others are lost then.
The machines that are left have the same bytes in both. The second is the loss of one failure domain, from which a recovery must succeed, so it succeeds in the first too.
That takes the loss or silence of every node and every manager that ran meanwhile. A manager that cannot write its memo logs that and goes on, and counts as lost here.

**Tests.** `TheOldCopyOfOneOfTwoNodesIsNotTakenOnceAnotherHasStoodIn` and the three after it, and `TwoManagers.OneThatKnowsNothingAsksForTheOthersMemo`.
`AnyHolders` puts the drives back for each set of nodes that it tries, and now puts the memo back with them.
