# One way back: the nodes' copy outranks etcd

## The problem

With the nodes' copy of the metadata there were two ways back, and they fought. `metadata restore` made an etcd with a new id. Managers took that for a wish to go back, leapt,
and filled the nodes from it. A later `metadata recover` then exited 0 with the old data, in 3 runs of 3, and the manual of 0.8.4 led operators exactly there.
Four known losses needed a restore, and so did much code: restores that lapse, members that fetch a backup from each other, a list of 24 restores in every node's note, and a record of how worn the last backup was.

## Options

| Option | Why not, or why |
|---|---|
| Keep `restore`, and refuse it while a node has a later copy | It runs while everything is stopped, so it can ask nobody. `etcdctl snapshot restore` would still pass |
| Serve a restored etcd once the nodes have said that they have no copy | Keeps both paths, and every state of a restore |
| **Never serve an etcd that has gone back. Only `recover` leaps** | Taken. A backup is one more source for the same filling, after the same survey |
| With no copy anywhere, let `--force` take what etcd itself holds | Filling rewrites etcd in place, so an interruption would spoil the only source. A member's `snap/db` is a file that `--from` reads anyway |
| Let `--from --force` always win | The advice to force is given while nodes are down. If they then come up, the habit of typing it would destroy their copy |

A copy yields to a file only under force, and only if it may lack changes itself: nodes are missing and the file is later, or the copy comes of a forced recovery that nobody has accepted.
Without the second case, an operator who tried the wrong file could never try the right one.

A manager of 0.8.4 still leaps past a backup that it has restored. A node cannot tell that from the leap's number, but a recovered store counts its revisions from the leap times 2^40.
So a node at level 7 refutes any later leap whose revision is below that. No record was needed.

## Members start empty only when asked

The first design of the copy let any set of empty members found a cluster, so a lone member with an unmounted or wiped folder started empty by itself. The marks that forbid this are kept,
and `recover` lifts them. Members ask the managers twice a second whether a recovery waits for an empty etcd.

- Managers cannot tell the members: a running etcd has no port of ours, and a damaged one is in no roll call.
- A manager asks only after its survey has found something to fill etcd with.
- Each member looks for itself that there is no usable quorum, and that most members are there. Otherwise one manager with a wrong address could end a sound etcd.
- The request's id goes into etcd's token. A member that missed it is of another cluster, so a majority may found without it. With the old token its longer log would win the next roll call.
- A first plan left the request in a file, for the member's next start. That start can be a month later. Asking again at the start needs no file.

## A cluster that is founded by mistake

A manager whose files are from before the first start cannot tell an emptied etcd from a new one. It founded a cluster, every node exited, and `recover` refused to replace an etcd that was in use.

| Option | Why not, or why |
|---|---|
| Found only once a blank node has been heard | A manager could not be used before its nodes, and a reinstalled machine has a blank node |
| Listen for some seconds first | It delays every first start, and the nodes may start later |
| **A cluster that has no node is not served while a node of another runs** | Taken. It holds no data, so `recover` may replace it. Nodes and hosts wait, and bind themselves to no cluster that has no node |

Once a blank node has joined it, it looks like any cluster that is offered a wrong drive. That case remains a known issue, and the nodes say what to do.

## Credentials after force

A forced recovery cannot know what was revoked after the state that it takes. Nodes could note the last revocation, so that credentials end only if one is missing. But force means that the nodes
of two domains are gone, which may be the very ones that noted it. So it ends every host's credential, pattern and token. That costs a `join` on each host, after a loss that already stops every VM.

## The wait for nodes

A starting manager waits until all domains but one have said how far the metadata went. Commits are no longer noted once they are in the copy, so a note can be a second behind.
A node's word is therefore the later of its note and its copy, and counts if its copy is undamaged, whatever became of the note. That ends the hang after a power cut that tears a note and kills another node.

I had left out a node that waits for a blank log, which had no pool open, guessing that two such nodes at a managers' start was a double fault. Tests of replaced logs showed it to be ordinary, and such a node now serves its copy meanwhile.
A damaged copy on a node that was no longer a holder stayed marked for ever, and would have counted as silence. Dropping an old copy now clears the mark.

## What remains

- Writes can wait after a forced recovery, until `resume-deletion`, if the logs were nearly full.
- The notes stay for clusters that have no copy yet.
