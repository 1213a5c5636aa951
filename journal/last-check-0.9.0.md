# The last check of 0.9.0, as released

By a model that wrote none of the product. Every role was a process, with files in memory, on a machine whose load was 55 to 150 on 32 cores.
[An earlier line of 0.9.0](last-check-0.9.md) had a check of its own. The promises are [compared with 0.8.4's](promises-compared.md#090-against-084), and the changed tests are [checked](changed-tests-checked.md#the-last-changes-before-d1e6129e), elsewhere.

## The loads

| Load | Judge |
|---|---|
| `tests/promises` | Its own, for every numbered promise |
| `tests/cluster/provider.py` | Every byte read, quotas and the audit log, through the API |
| [The random load](stress-0.9.md#the-random-load), which is not in this repository | Each sector as a register. It caught all 14 wrong answers that were planted in one record |

The random load gained what the others lack. Most of its guests belong to tenants, clone an offered image and flatten. They back snapshots up to MinIO and restore them, also after those are removed.
A second cluster then restores them from the bucket and the recovery key alone. Racks fail with their nodes, host and manager, and often with etcd's leader. All of etcd is wiped and recovered, and pools are filled until writes are refused.

## The verdict

On `0594c287`, with seeds 42001 to 42015: **1,276,174 answers under 321 faults**, beside those of storms and the provider's customers. Another 348 faults struck commands.
No acknowledged write was lost, no read was wrong, and no second writer got in. **One promise was broken: 4c.** That was mended, and so was a rarer way. [Six fixes came after the last run](#after-later-fixes).

| Promise | Checks | Verdict |
|---|---|---|
| 1; 1a | 700,827; 99 | Held, also when unsynced sectors were dropped or torn, and when all of etcd was lost |
| 2 and 2a; 2b | 445,775; 52,842 | Held |
| 3 | 29,819 | Held |
| 3a; 3b; 3c; 3d; 3e | 13,508; 1,835; 2,590; 3,704; 328 | Held. Known issues 20 and 21 showed in the earlier runs |
| 4; 4a; 4b; 4d | 3,224; 113,675; 998; 541 | Held |
| 4c | 1,020 | **Broken** in one run, [by a flattened desktop](#a-flattened-desktop-passed-for-a-golden-disk) |
| 5 | 15,045 refusals | Held. At the pool's limit a write [waited 103 s](#waits-at-the-pools-limit) |
| 6 | 1,276,174 | Held |
| 7; 7a; 7b; 7c | 60,502; 1,268; 34; 36,678 | Held. One earlier run [missed 7c's 3 s](#earlier-runs) |
| 8; 8a | 1,509; 10 | Held, but for that wait |
| 9 | 225,854, in storms of 30 desktops | Held |
| 10 | 13 drills | Held: 33 ms at most |
| 11 | 12 drills | Held: 1.5 to 2.4 s |
| Backups | 109 restores, and 42 snapshots at a second site | Each was its snapshot. `backup verify` passed. Five more restores were refused by a full pool |
| Tenants | 147 races for a quota, 44 erasures, 3,179 audit entries, 4.8 GiB compared | Held |
| An upgrade from 0.8.4 | 53,118 of the answers | Held |

Promises 10 and 11 were timed on eight cores that were set aside for it, with three guests and no storm. Eight drills took a whole rack, and count for both. In three of those etcd then had to elect a leader.

### After later fixes

| Commit | Runs | Answers | Faults | Violations |
|---|---|---|---|---|
| `907b8192`, with two fixes of recovery | Seeds 43001 to 43003: racks, tenants, backups and the loss of etcd. In a full pool, four racks failed with etcd's leader, and 14,791 requests got ENOSPC | 247,340 | 45 | 0 |
| `0abf1dd2`, with the fix of 4c | Seed 42004 again. Seeds 44001 and 44002: racks, tenants and backups | 286,660 | 58 | 0 |

A seed does not repeat its races, so the staged test is what shows that fix. The times were not taken again.

**No recorded run has these six fixes**, since their build did not end in time: fd7e441a, b480ea28, 3c40ba5a, bbb39b6c, 504d3783 and d4980cc1.

### A flattened desktop passed for a golden disk

With seed 42004, a host's cache file held 83 writes of a clone. That clone had a snapshot with three clones of its own, and two seconds after `disk flatten` the snapshot became an image.
The blocks were encrypted, and no guest could read them. [The cause and the fix](bugs/a-flattened-desktop-passed-for-an-image.md) are told apart.

Reading the fix showed another way. Managers asked whether a snapshot's disk is a clone now, and not whether it ever was.
So a plain disk that is reset to an image, written, snapshotted and rolled back to before passed for a golden one. 0.8.4 has the same line. A test staged it, and bbb39b6c mends it.

### Waits at the pool's limit

Two runs left a write unanswered for over 45 s with no fault going on. Each pool had 3 to 12 MiB of room, and the disk shared its host with one of weight 1,000.
With seed 41019 it had queued only 150 KiB, and got 1 KiB a second. With 42015 a write of 2 MiB got ENOSPC after 103 s. Reads took at most 0.2 s meanwhile, and trims 1.6 s. That is known issue 31.

## The round's finds

Of the 21 scripts that run a cluster, 19 pass, on `0594c287` and on `907b8192`.

| Script | Why it does not |
|---|---|
| A site whose addresses all change | It follows the steps of 0.8.4. With the manual's last step, `metadata recover`, it passes. That is known issue 6 |
| `key restore` to Vault | Vault is not in this version |

The script that compares identifiers was run once, on `af828449`, and lists 34. All are fields, types, keys and names of levels that were deleted or renamed on purpose, but for level 7, which has two names. None of the deleted ones is used again.

## Not checked

- Real machines, drives and clocks. A loss of power never struck etcd's files.
- Promises 10 and 11 in a storm, on full links or in a well-filled pool. Known issues 23 to 27 say where they are missed.
- Under faults: schedules, standbys and their promotion, expiry and pruning, forced recoveries, `start-without`, `node replace-drive`, libvirt, the plugins and mapped devices.
- That no drive gives an erased tenant's key, and what a stolen credential can do.
- Other tenants' blocks in cache files: the judge of 4c unpacks only those of `default`.

## Earlier runs

On four commits from `af828449` to `4c5dc87a`, with seeds 41001 to 41020: 2,061,825 answers under 409 faults, with no loss or wrong read. These alarms came besides:

| Seed | Alarm | Cause |
|---|---|---|
| 41006 | No guest of `provider.py` got in | It still opened disks by name. Mended, it passes |
| 41011 | 15 restores failed with no fault going on | The pool was full, and `status` said so. The error was libnbd's bare text, and now names the cause (1ba36543) |
| 41012 | Writes refused as read-only | See below |
| 41014 | A snapshot could not be removed for 150 s | Known issue 21: its host restarted, and its reader lived on and never came back. The load now forces such a removal |
| 41016 | A wiped node was listed as down 1.8 s longer than 7c allows | Probably the machine, which is **not proved**. It took 4.9 s to start at a load of 100. While the metadata was served, others took 0.5 to 3.6 s at such loads, and 0.5 to 1.1 s on quiet cores |

Later, seed 42010 stopped after five faults, since the load cannot copy a node through its own volatile file system. Its record up to then is judged and counted.

### Writes refused as read-only

[An earlier run](room-and-cold-data-tried.md) had met this and kept no record. So a load was aimed at it: guests that keep closing their disks and attaching again, under 46 faults, mostly of hosts.
It came once. A VM's goodbye was sent in the instant that its host was killed, and its process lived on. So the disk stayed in use, which is known issue 20, and attaching it elsewhere was refused.
A token on the same host was granted, and only read, as the manual says of one beside a writer. All 881 refusals that nothing else explained were of that disk.

The judge had known that case only by a tool's error, and a token's has other words. It now goes by the lost goodbye, on that host, until a forced command. The known issue names the symptom.
That the earlier run had the same cause is likely, and cannot be shown.
