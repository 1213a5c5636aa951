# A rehearsal passed for a takeover, and a notice was told once

Four known issues had two causes. Three tests that were expected to fail showed them.

## The bucket was not told what a restore was for

A site that replaces another and a rehearsal ran the same command, and left the same objects. So every rule was a guess, and each guess had a wrong case:
a successor's removal did not count, and a destroyed rehearsal kept disks for ever.

| Option | Verdict |
|---|---|
| A lease, which a site renews while it holds a disk | A successor that is down for longer loses its backups, and it says nothing about removals |
| A restore is a takeover if the source has gone silent | A rehearsal during an outage of the source's link would remove live disks as it is cleared away |
| Every restore takes over, unless `--rehearsal` is given | Forgetting the flag leaves live disks out of the real restore |
| **A restore takes a copy, unless `--take-over` is given. `promote` takes over** | Taken. Forgetting the flag brings back a removed disk, which loses nothing |

A successor's removal beside later points of the old site is a fork, and is asked about as forks are. `rm --removed` still waits for the site of the newest point.

A site's own removal of a copy must count when it repeats its restore, and not when it rehearsed in spring and restores in autumn. My first rule, "while it has other disks of the tenant",
fails when the autumn's restore is interrupted and repeated. So the removal must be later than the arrival of a disk that is still there.

What is left: a copy that is removed comes back at a third site. That is what a copy means, [unless its site takes over later](../backups-and-streams-tried.md#bugs).

## A notice was an event

It was erased from etcd once it was put. Now it is state: it stays while the bucket has points of the disk, and each comparison puts what the bucket lacks.
A backup no longer skips the comparison when nothing has changed in the metadata, since that too was a memory of the bucket. A restore reads its own site's notices from the metadata.
