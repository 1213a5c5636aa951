# Voters: who may hold a change that counts

**Rule.** A recovery that is not forced gives every change that has counted. No node forgets that it has held a counted revision, and only `resume-deletion` destroys what a forced recovery passed over.

A recovery has only some copy, at revision r, and must tell from it whether a later revision could have counted on nodes that are silent. That is sound if three things hold.

1. **r lists whoever could count next.** A revision counts only on *voters*, and a node becomes one by a commit that is made after a state which lists it has counted.
2. **A node that had a later revision says so.** It has the copy, or says that it is damaged, or keeps the state for which it dropped it.
3. **Whoever r leaves out cannot count.** A node that is down and in no placement group is *written off*. When it returns, it becomes a voter as a new node does.

`may_hide_changes` is the one test, for a recovery, a manager's start and a first fill.

| Option | |
|---|---|
| Demand `--force` if any node's note is past the copy | Notes run ahead of the copy by whatever was in flight, so a plain power cut would be refused. Kept only for copies from before level 8, and only if fewer than `copies` nodes have one |
| Let the groups' members be the voters | No new record. But groups change only once there is a copy, so a new cluster could never begin, and a manager that starts cannot tell whether a joining has counted |
| **Two lists of names in the cluster's record** | Kept. Every manager has that record in its roster, and 0.9.0 keeps fields that it does not know |
| The same, by ids | A reinstalled machine could not stand in for itself while another is down |

**What it costs.** One commit when a node joins or leaves, and one more for a return. If nodes are down until fewer than `copies` domains are left, a new node no longer lets the cluster go on by itself:
the lost ones must be removed first, and `status` says so. A dead node is not written off if that would leave no spare domain.

**What failed.** The rule stopped a cluster of two nodes for good when one died and others were added: `LargeGroups.AreRebuiltThoughAMemberIsLostAlready` showed it.
So where the voters have no domain to spare, one that is down is not waited for. Whether it is overdue cannot decide that, since repair itself waits for the copy.
Nor are voters whose pools are blank: `AbsentPatches.AreKeptWhileThePoolsAreNotMounted` writes on through two new nodes while all three old pools are.

**What stays.**

- Both exceptions are unsound. If the dead node, or the old pools, return alone and etcd is lost, their copy lists at most one silent node. Only [the managers' memos](bugs/an-old-copy-could-not-show-that-others-had-stood-in.md) tell that from the loss of that node, which a recovery must accept.
- A manager counts by its roster, which follows a commit by milliseconds, or by some seconds if word of it is lost. A node that returns just as it is written off can count for that long.
- A pool that is put back to an old image, or loses every block of its copy, passes for one that knows nothing. That is a lost node.
- A manager's start still leaves out nodes that are in no group. Every running node's note stands behind it there.

**Test.** `AnyHolders` in `tests/unit/history` joins, stops and drains nodes at random, and then recovers with each set of them.
