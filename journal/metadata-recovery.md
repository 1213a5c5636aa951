# Recovering the metadata from the nodes

Without etcd the pool could not be read, and a backup a minute old left disks giving EIO. The nodes now keep a copy of etcd's history.
This is about the way back, `metadata recover`. A model designed and tested it.

## Revisions

A new etcd counts from 1. But revisions mean something here: snapshots, the trash and the audit log are ordered by them, hosts and nodes
ignore what is older than they have, and an owner expects its layer's revision for as long as it has the disk.

| Option | Why not, or why |
|---|---|
| Treat it as a restore: new revisions, and a leap of every term | Judged from the code, not built. Snapshots lose their order unless they are put one commit at a time. Every VM is cut off. And after a leap one log alone does not vouch for a tail, so with a node wiped, disks would ask for `accept-loss` |
| Add a base to the new revisions | Keeps them rising, but an owner's expectation of its layer would fail for ever. Dropped on reading `Stack::put_filling` |
| Also keep each record's revision in its value | Chosen. To everything above `RebasedStore` a recovery is a compaction. Running VMs go on, and records can be put in any order, in parallel |

It costs each commit one more comparison, which keeps a manager that slept through a recovery from changing the new store. That was not timed by itself.
After a recovery, the first commit that expects a record costs a read too.

## The rule about shutting out

The design said to shut out the old etcd and all who used it, as a leap does. Nodes do shut out the old etcd, durably, and its managers' commits fail.
Owners are not shut out: no term is used before its commit is on the nodes, so every owner that can write is one that the copy names.
Groups are read without waiting for the copy, so their versions do leap.

## What went wrong on the way

- **The longest history can be the wrong one.** An etcd that was put back feeds a node that was as far behind, until another refutes it.
  Ten restarts of a manager made that branch longer than the true one. The recovery now takes the branch that enough domains could have held, and refuses if both could.
- Once pools gave their copy before they had a view, a manager refuted the folder of an earlier restore before any node did. It lacked the nodes' list of accepted restores, so the folder passed for a new restore. An existing test caught it. That refutation is now left to the nodes.
- One seed left a copy that contradicted its own lineage, and the recovery refused it. The likely cause, from the log and the code: the last start's revision was that of the lineage's record, so a refutation moved it, and a true copy then seemed to be continued. A refutation now stores that revision.
- The simulated operators did not insist on the copy, as the command line does, and so lost a disk that was made while no node was registered.
- A running manager could have acknowledged a commit to an emptied etcd, since the nodes had long had a revision of that number. Found by reading. A commit whose revision has fallen now fails.
- Four of the simulator's first twelve seeds with these faults span for ever: a wait for the former leap's copy and the loop that chooses holders woke each other.
- One seed in 80 emptied etcd again just after a recovery. The command then waited two minutes for a copy that could not come, and a `node remove` given while no node was registered was undone. The first is mended. The second is documented, and the simulated operator repeats the command.

## What went, and what stayed

Gone: the leap of a store that went back by itself, the half-serving state after it, its acceptance by `resume-deletion`, and the mark that kept members of etcd
from starting empty. Managers now keep such a mark, since it is they who must not found a new cluster.

Kept: `metadata restore` and `--from-stopped`, the nodes' notes and their guards for a store that leapt unasked, since there is no copy until an upgrade is complete and older managers still leap.
Kept too: the comparison of members and the roll call. The copy is fed from etcd, so it would faithfully take a damaged member's records.

Not closed: with four or more failure domains, an old etcd and two nodes that are as old cannot be told from a power cut that left the others down.
Refusing that would break the promise that any two domains suffice. And an explicit restore still undoes a later `host revoke`; a recovery does not. Both keep their expected failures.

## Time

`bench/recovery.py`, once, at `-O1`, with files in memory, on a shared machine: 12,030 disks and 84,030 snapshots in 297,332 records, with three members and a node wiped.
The command took 16.9 s against a target of 60 s, and health was `ok` 7.8 s later. The three members used 42.8 s of CPU and the managers 10.3 s, so most of it is etcd's.
