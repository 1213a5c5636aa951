# The judges and promises that 0.9.0 changed

A tester who wrote none of them read every change since 0.8.4 (e4c7977c) to `tests/promises`, `tests/sim/checker` and `docs/guarantees.md`.
The other edited tests are in [changed-fault-tests-0.9.md](changed-fault-tests-0.9.md). `tests/sim/checker` has not changed.

## Judges

| Change | Verdict |
|---|---|
| etcd counts as down from its wipe until `metadata recover` exits 0 | Sound. Only the new round `etcd_lost` notes that, so no earlier round gains an excuse. It excuses what any outage of etcd does: a storm's refusals, who is listed as up, and a close that is recorded late. Contents, ownership and attachments are judged as with no fault. It had no test. Now a listing that is still wrong after the recovery is planted, and found |
| A host may detach a disk a minute after its last client | Intended, but **wider than promise 7a**: it passed a disk that had just been attached and awaited its client. Mended: a new name starts the minute again. The planted case was missed before, and is found |
| A clone has the limits of its image's disk | A new feature. A clone with none is planted, and found. Limits of a removed disk are no longer reset by an import of its name, which can only raise a false alarm |
| `create-each` of one disk is judged as `snapshot create`; a disk out of the trash keeps its contents | Stricter: new commands under the old promises, each with a planted fault |
| The round `restore` is gone | It went with its command. `etcd_lost` is stricter: it may lose no attachment and accept no loss |
| The round `revocation` | New. Its host counts as cut off from all |
| `SETTLE`, `SEATS`, `_settle` | Names only |

What they still do not judge:

- How soon a recovery ends. `etcd_lost` repeats a refused `metadata recover` for 120 s, and all that time is excused.
- A forced recovery. The excuses for a fault of the kind `restore` remain in `attachments.py` and `upkeep.py`, and no round causes one.
- That a revoked host stops writing, or that an attachment which awaits its client for over a minute keeps its disk. `credentials_test.cc` and `resting_test.cc` are for those.

## Promises

| Change | Verdict |
|---|---|
| Opening needs writable pools in two domains | Weaker, and accepted as the price of the nodes' copy |
| After a power cut, managers wait for nodes and a disk in use for its logs | Weaker in words only: 0.8.4 did so, as known issues that have no sound cure |
| 3c: `accept-loss` and a forced recovery end attachments | The same: 0.8.4 did so, and it was ruled right |
| 7a: a host detaches an unused disk | Weaker, and intended: it ends the disk's epoch |
| A rebuild comes before guests' room | Intended. The room of a whole domain is now kept back |
| 4 and 8a name `create-each` and the trash; trust, the bucket and erasure are assumed | They concern only new features. The trash is off by default |
| Old or lost metadata | Stronger |

## Trials on real processes

Each ran once. Guests wrote throughout, or until the fault, and all their acknowledged writes were compared afterwards.

| Trial | Result |
|---|---|
| Old folders of three members and one node, a revoked host and a tenant; the nodes return one by one | Nothing is served, and `recover` refuses until enough are back. Nothing is lost, and the host stays revoked |
| 0.8.4's backup and etcd folder, after the upgrade | `--from` is refused with a copy in reach, even with `--force`, and without force when no node runs. `recover` loses nothing |
| Managers, etcd, nodes or all are killed, or etcd is wiped again, within a recovery of 3,000 disks | **[A bug](bugs/a-watch-of-a-lost-etcd-feeds-the-copy.md)**, mended |
| `--force` under running guests, also on an installed site with a machine that is only a host | The guests are cut off. The manual's steps bring every host back |
| `start-without`, twice in a row, and after a recovery | Nothing is lost |
| `start-without` beside a wiped log | **A bug**, mended: the disk stayed down though the skipped node came back with every write. A mistyped second name also exited 0 |
| `host revoke` with two of three nodes down | Exits 3, and says that it may not last. It did not |
| `key replace` beside a tenant, a removed one, an erased one, and a racing `tenant create`; then an old etcd | Refused where it should be. Nothing is lost |
| A backup from before an erasure | The tenant is listed again, and its disk does not open |
