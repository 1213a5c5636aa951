# Hosts' credentials, tried and reviewed

A model that had not written [the credentials](a-credential-for-each-host.md) looked for honest hosts that are now refused. It found no lost write and no wrong read.

## What it found

| Found by | What | Now |
|---|---|---|
| Seed 1086, and reading | [A refusal could hide that a commit was applied](bugs/a-late-copy-of-a-commit-is-refused.md) | Mended |
| 1 seed of 600 | [Older data in a large pool was never encrypted](bugs/a-large-pool-is-never-converted.md) | Mended |
| Following the manual | It says to give a host its snapshots before it moves to a credential. But `disk attach` recorded nothing for a host that had the key, so the snapshot was refused after the move. By reading, so was a disk attached under its plain name | It is recorded for any host with no node beside it, the only kind that can move. `test_credentials.py` covers the snapshot |
| The same | A snapshot that was not given was refused without the command that gives it | It names the command |
| Another model, writing the runbook | `status` said only to start a revoked host | It gives the cause |

After these, seeds 30000 to 32499 and 40000 to 41999 all passed.

## On real processes

Seven machines were played on one, set up by `init`, `invite --host-only` and `join`: three with etcd, a manager and a node, one with a node, and three with a host.
Three or four clients wrote random bytes, 512 B to 1 MiB at a time. Each compared a read with its own copy after every write, and the whole disk after every reconnection. Snapshots were compared whole.
The load was light, at most 30 writes a second for each client, and no QEMU or libvirt guest took part.

| Tried | What happened |
|---|---|
| Attach; snapshots of one disk, of a group and in bulk; export; dirty bitmaps against snapshots that were not given; rollback, reset, on-stop resets, flatten, resize, rename, trash; a tenant's clone; 25 merges | All right. No manager or node logged a refusal of a host's own work |
| Three migrations and a cancelled one; a host killed, paused, and back after a failover; every process killed | All right |
| Every manager down for over a minute, and then a node too | Connected clients went on. A tool that closed its disk could not open it again until a manager was back, as in 0.8.0 |
| Each node killed in turn, and one reinstalled | The longest wait was 0.6 s |
| `host revoke` | The host's last write was acknowledged within 0.03 s of the command's end, and its disks failed over whole. It could not start again until it was invited again |
| A restore of the metadata | All right. A later revocation had to be repeated, as the manual says. In a run where two attached disks moved after the backup, those two were reported lost, as it also says |
| 0.8.0 upgraded, its hosts moved to credentials, and the three rounds of `cluster-key` | 11,848 writes. In the rounds, the longest wait was 0.3 s while managers and nodes restarted. A host's own restart took up to 1.5 s |

The last row was run twice. The first time, on a drive and cores that builds had saturated, a host's restart took up to 13.5 s, and 23 s in another trial beside it. Managers and etcd were timing out too. The figures above are from files in memory.

One snapshot differed from the client's copy. `disk disconnect` had just cut that client off, and the checker did not allow for a write that was never answered. Its bytes were not kept.
In 60 repeats, 52 snapshots were equal, 8 differed by exactly such a write, and none differed otherwise.

## By reading

Managers check each changed field and refuse any key that no rule accounts for. A parent changes only with a permit. Logs ask for a grant before an append, renewal, survey, fetch or release, and pools before a write. Nothing expires by time.
A pool has no fences, so a former owner's grant still passes there, but a segment that exists is not written again.

A host keeps a grant under the key that signed it. If it restarts in round 2 of `cluster-key` before its manager has, nodes will refuse that grant in round 3, until the host restarts again. The manual's order avoids this, and now says why.
One trial in the wrong order did not show it.

## The changed fault test

`Takeover.ALogThatRestartsInTheMiddleGivesTheOldOwnerNoSecondCopy` now kills the host that did not take the disk. Its assertions and times are the same. With that line it passes 100 seeds of 100.
Without it 99 pass, and the other fails while waiting for the new epoch, before the old owner's write is tried. So the line hides no acknowledged write.

The test passes, with the line or without, when the checks of boots for appends and leases are taken out; other tests guard those. It is there for an unsafe change that was withdrawn, which was not put back to try it.
