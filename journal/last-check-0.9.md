# The last check of 0.9.0

By a model that wrote none of the code, in one hour, on a shared machine whose load reached 115 on 32 cores.

## The promises against those of `32ef1da`

| Promise | At `d681f2fa` |
|---|---|
| 1 to 3, 4a to 4c, 5, 7a to 8, 9 to 11 | The same words |
| 3b, 3c | The same, in the words of attachments |
| 7 | Stronger: it covers interrupted commands |
| 3d, 3e; damaged records and the loss of all of etcd; saved VMs, checksums of imports, three copies of images, encryption, the master key, quotas, erasure, the audit log, credentials, restore points, schedules, mapped devices | New |
| 3a | Has lost "its machine refuses new clients until that one has exited". 3d says more, but only while `open_by_name` is off, which is a new duty. The changelog lists that break |
| 4 | Only the snapshots of one `snapshot create` share their instant. The exception, `create-each`, is a new command |
| 6 | **Weaker in words.** Two more clients may get EPERM: a name that only reads, and a destination whose VM has not moved. Neither is the work of a fault |
| 8a | Also needs an empty trash, which is off by default |
| A lost log | **Weaker.** It waits for `node replace-log`, where it used to recover unaided. The changelog lists that break |
| Who gets in | Also holders of a host's credential or a token |
| Assumptions | "Room" now limits the rebuilding of a whole domain, and "Progress" needs writable pools in two domains. "etcd" and "Clients" each assume one thing more. "Input", "Images", "Saved VMs", "Keys", "Trust", "The bucket", "Erasure" and "Upgrades" are new. "Keys" is a new way to lose everything. "Lost storage" and "Logs" now report more losses |

No promise covers a standby, its promotion or the return from it. 10 and 11 keep their words, and the known issues say that they are missed at times.

## Recorded requests

`tests/promises` on `d681f2fa`, with new seeds, two runs at a time on five cores:

| Seed | Options | Faults | Requests judged for 6 | Violations |
|---|---|---|---|---|
| 90901 | `--seconds 150 --empty` | 52 | 48,339 | 0 |
| 90902 | `--seconds 200 --racks` | 61 | 45,282 | 0 |
| 90903 | `--seconds 120 --storm 10` | 59 | 67,506, and 58,737 for 9 | 0 |
| 90904 | `--seconds 150 --racks --rounds rack_outage rack_lost full_pool` | 77 | 57,517 | 0 |

About half of the faults struck commands. Promises 10 and 11 were **not checked**. The last two need an idle machine. This judge covers none of the unnumbered promises.

Of the 24 scripts that reproduce the round's finds, four ran, and passed: a lost node of clones, multi-conn, a restarted member of etcd, and `cache = "Off"`.
The others were **not run**: most need more disk or more cores than there were.

## Backups, the second site and recovery

These ran on real processes and MinIO, with builds from the half hour before each feature was merged. Their scripts are not kept.

| Trial | Result |
|---|---|
| Three random walks of 773 steps in all: writes, zeroing, snapshots, clones, rollbacks, resizes, renames, resets, flattening, names used again, `backup rm`, and expiry beside backups. One also killed a manager or a host as backups began. A standby followed, and was promoted; then a third site restored all | 97 single restores, the standby's points, and the promoted and restored disks had the right bytes. Disks were of a few MiB, so no large copy was resumed |
| A takeover and a return, where the first site backed up again before it was demoted, and both had made a disk of one name | Unsent writes were kept |
| A pack removed, and one with a flipped bit; then `backup rm` and a new backup | `verify` named the first, and passed both new points. A backup on top of a damaged point succeeds, and only `verify` tells |
| 18 recoveries under guests, clones and backups: etcd wiped or put back, with all processes killed or with guests running on, with a node wiped or behind, and with both managers killed as the command began | No acknowledged write, clone or removal was lost. `check` and `backup verify` passed |

Schedules only ran beside those recoveries, and their outcome was not judged.

Found, and not mended:

1. **Snapshots change their order.** `snapshot ls` and a point's position go by the revision of the snapshot's record, and a backup rewrites that record. So do, by the code, a flattening and
   the attaching of a snapshot. After `backup create d@old`, `old` is listed last. Of two snapshots of one second, a standby took the older, which was backed up later.
   A remedy is to keep the first revision in the record when it is first rewritten.
2. **A renamed disk can be left out.** Back up `db`, rename it, make another `db` and back that up. Until the first is backed up again, `restore --all` and `promote` omit it, and report no failure.
   They take the newest point of each name, and should of each disk.
3. **`backup restore` takes no identity,** though `verify` and `rm` do. So of two points with one name it can reach only the newer.
4. A standby keeps a renamed disk under both names, and promotes both.

## Tests whose checks changed

| Test | As strict as before? |
|---|---|
| `ledger.py`: clones inherit limits | Stricter for clones and new disks. An import under a name that is used again no longer resets the expected limits |
| `ownership.py`: a reader that a migration left behind | Looser, narrowly: EPERM is excused for a read-only connection once a destination has opened the disk and its own host has no writer |
| The TPM in `test_proxmox.py` | Yes: the same shutdown and exit status, with a time limit |
| `tests/promises` since `98f57dcc` | Yes: only names |
| `test_restore.py`, `put_back_metadata_test`, `test_damaged_metadata.py`, `blank_pools_test`, `Restore` in `liveness_test` | Stricter on data, which must now come back. Looser in two places: an opening on old metadata had to fail, and may now wait. One case no longer runs `check` on the old metadata |
| `go_back_in_time` in `etcd/store_test` | Lost the check that a wiped lone member refuses to start, with that guard |
| `Site::delay_destage` | A milder fault: the metadata's copy is not delayed with the pool |
| The drill `tenants-on-links` | Stricter: it had to miss a target, and may now miss it only by a bounded amount |
| `FailoverAtAnyMoment`, offers in `test_api.py`, `repository_test` | Stricter |
| `copying_test` | The same six seeds, and up to 30 until one reaches the path |
| `test_drives.py`, `migration_test`, `moved_blocks_test` | The same checks, staged in another way |
