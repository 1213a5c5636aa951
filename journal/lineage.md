# Noticing that the metadata has gone back

Nodes outlive etcd's disks, so they are the ones to remember. What they should remember took three tries on paper.

| A node remembers | Verdict |
|---|---|
| The highest revision | A store that is put back counts on. A start makes about as many commits as a short life does, so the first node to speak may be too late |
| The revision of its own registration | Misses every copy that was taken since the node started |
| The revision, and the last start of a manager at that revision | Built. It is exact, however many commits follow |

A store that is put back under a running manager is seen by that manager. So any other return is followed by a manager's start,
which is recorded before anything is served. In a true continuation the next start comes after the node's revision. In a copy
it comes at or before it, or the node's start is not there at all. PostgreSQL's timelines work in the same way.

The node compares and refutes with plain reads and commits, so no new call was needed, and a manager of the last release
simply keeps no lineage. A refutation rests on a read that has gone through etcd's log, since a stale read looks the same.

## Why disks stay shut

A restore is an operator's choice, and disks open at once. A store that went back by itself is not. A line in `status` would not
keep a guest from reading older bytes and writing on top of them, which ends the chance of putting the right folder back. So
managers refuse changes to disks' records until `resume-deletion`. Snapshots can still be read.

## Leaps

Numbering the leaps gave three other things for nothing: a process can tell that its revisions are void, a takeover can tell an epoch
from before the restore by its term alone, and a node can tell whether it has been compared since.
