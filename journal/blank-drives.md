# When a blank drive may replace a listed one

A node cannot tell a replaced drive from the empty directory under a late mount. One wiped node must rejoin unaided, so a blank drive cannot always wait.
The rule is that **it gives up nothing that the cluster may still need**:

| What would be given up | Kept by |
|---|---|
| The node's record, without which requests stop waiting for it | A wholly blank drive waits while it is the last listed member of a group, or the last log that an epoch can spare. Each first marks itself blank in its groups by compare-and-swap, so of several that start together not all go on |
| The same, where a partner is listed and lacks blocks | A blank pool asks a manager, and waits while that knows of such a lack |
| The former pool's blocks in the log | The log keeps its chunks until the new pool is filled and nothing is lacking |

`node replace-log` ends each wait. A second command would have had the same meaning, record and lapse.

| Rejected | Why |
|---|---|
| Every blank pool waits for an operator | One wiped node would no longer rejoin unaided |
| It waits until its partners have read all their copies | That takes as long as the rebuild. Disks that need its log after a power cut would stay shut for hours |
| A wiped node waits until its partners answer | With three nodes, one wiped and one down, no write could be made |

## What the first version got wrong

An independent test, by a model, found the first two, and seed 287 of the simulator the third.

| It | So | Now |
|---|---|---|
| Marked the former id as blank, like a pool that is being filled | The real drive was no source once it was back, and with a dead partner its data stayed on one copy | The mark names the former boot, and lapses with it: `OneThatIsBackCountsAsTheCopyThatItIs` |
| Kept the log's chunks only when a pool was formatted | The pool that one late mount left behind passed at the next, and data was lost | The log notes its pool's salt. Any other pool makes it keep its chunks, and has the managers read all maps: `ALogKeepsItsBlocksBesideThePool...` |
| Also waited while the maps were being read | After a power cut, one wiped node waited for that, that for the disks to open, and they for the node | Only a known lack counts: `OneWipedNodeJoinsUnaidedLongAfterAPowerCut` |

Two blank pools that have their logs wait for each other, and [`status` says so](bugs/waiting-pools-are-said-to-send-no-heartbeats.md).

## What cannot be had

If a partner is old or has rotted, and nobody knows yet, the blank drive goes on. Reads of those blocks give EIO until the real drive is back, and nothing is lost.
All that can be seen then equals two nodes' storage being lost, for which reads are promised to fail and not to hang.

In a large cluster, blank drives that share no group and no epoch all go on, since each equals one wiped node. New groups may then pair them, so their real drives must come back one node at a time.
