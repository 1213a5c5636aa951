# Backups, freezes and Ceph's streams, tried by a model that wrote none of them

On real processes with MinIO and Ceph 16, on a busy machine, unless a row says otherwise. Each was run once.

## Bugs

| Bug | How it was found | Now |
|---|---|---|
| **A kept point was lost.** In a full bucket that had lost one of a clone's layers, `prune` deleted the removed image under it. Putting the layer back then mended nothing | By reading: pruning has a rule for that, and `shed.cc` had not | Fixed in 53051f7c. Both use one check |
| **A removed disk came back.** After a plain restore and a `disk rm`, `--take-over` said that it left the disk out. A third site restored it, and so did the same command when it was repeated | Six histories over three sites | Fixed in 70cdbb60. The takeover makes those removals a successor's |
| A removal from a full bucket that is interrupted after it has deleted the records cannot be finished. Its layers then look like an unfinished backup's | By reading, and a cut before each request, in memory | Open, with an expected failure. With no put, nothing can say what was meant, and a small backup has no marker to show that it is still running |
| Expiry frees nothing in a full bucket | Known | Open. It has an expected failure now |

A copy that is removed at a site that never takes over, and never backs the tenant up, still comes back at a third. The bucket then holds the same objects as after a rehearsal,
where leaving it out would lose a live disk. That site's writes are missing too, so the third gets the first site's last state, whole.
Asking in that case would hold up real restores after any rehearsal that removed a disk. A destroyed rehearsal that has backed up keeps disks alive for the same reason.

## What held

| Part | Tried | Result |
|---|---|---|
| A tenant's restores | 24 of 24 MiB, while two of three managers were killed or frozen, or the host was killed | All done, with the right bytes |
| | Its tenant erased and made again during one | The namesake got no disk, point, job or usage |
| | Another tenant's point; a clone whose image was offered, withdrawn, and removed; the old name of a renamed disk | Refused; right bytes; right bytes for each of three points |
| | Quotas of bytes and of disks | Refused, and no disk was left |
| A full bucket | A removal before each request of a pruning that merges, and the reverse, in memory | No point was spoilt. It is a test now |
| Verification | Every few seconds beside 64 backups and expiries, and an erased tenant | No false alarm |
| | All layers deleted; a replaced master key | It warns; it warns until the next backup, which is when the new key opens the bucket |
| `--freeze`, with a script for the agent | Seconds until the thaw: the manager frozen, etcd frozen, the host frozen, the host killed | 8.2; 8.1; 4.0; 0.1 |
| | The agent fails after freezing; refuses to thaw for 5 s; never answers the freeze | 1.0; 6.0; 30.1 |
| `rbd export-diff` | 48 imports: clones with discards, a shrinking and a growth between snapshots, three layouts of objects and stripes, `--whole-object`, `merge-diff`, a tenant | Each equal to `rbd export`, and the chains to Ceph's own `import-diff` |
| | 24 imports of changes, with the command, the host or the manager killed | All or nothing, and no disk left over |
| | 2 GiB that do not compress, on eight cores | 8.1 s, and 3.9 s as a raw file. The command took 4.9 s of CPU against 1.5, and 104 MiB |

Seen, and left: a restored clone shares its image again though the offer has been withdrawn. A restore makes its one snapshot under `--max-snapshots 0`.
From a replacement of the master key until the next backup, the API lists no points. By reading, a manager that restarts between an expiry and its hourly pruning leaves that room until the next expiry.

Not tried: a real guest agent, a real quota of MinIO's, and other versions of Ceph.
