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


## The cluster tests come by attachments

Most ran with `open_by_name`, which no user had on. The harness now runs `disk attach --multi-conn` for a plain name, and uses what that printed until the host refuses it.
A new attachment for each connection was tried first. It made a guest's successor a mere reader, since the test's process still held the disk.

The setting had two side effects:

- **No host detached an unused disk.** A test that counts on a disk's owner, or on writes that are only in the logs, would now depend on taking under a minute.
  So tests set `MILLPOND_TEST_STAY`. Looking for such tests with a short stay would have found only those with a long gap.
- **`dev up` allowed each host every disk.** Hosts now get only what is attached, which is stricter. `test_withdrawn_access.py` and `test_recovery.py` allow `*` themselves, or
  their checks that patterns end would have passed with none to end.

| Test | Change |
|---|---|
| `test_open_by_name.py`: `an_idle_vm_keeps_its_disk...`, `an_old_vm_stays_out...`, `a_vm_starts_where...`, `a_vm_that_closes_its_disk...`, `a_vm_that_closes_one_of_two_drives...`, `a_plain_snapshot_name_is_not_swapped...` | Deleted. Each has a twin in `test_attachments.py`. Those gained the refused `reset`, and the two cases of a second drive |
| `a_client_with_many_connections_is_one_writer` | Deleted. `test_nbdcopy_has_many_connections` is its twin |
| `a_new_cluster_opens_no_plain_name_until_it_is_told_to` | Deleted. `test_a_vm_opens_no_disk_but_its_own` now runs on the defaults of `dev up` |
| `a_known_proxy_or_a_process_that_vms_share...`, `a_process_that_hidepid_hides...` | In `test_proxies.py`. The first uses a tool's name. In the second a plain name is refused as anyone's is |
| `a_bitmap_is_never_of_another_snapshot`, `the_throttled_writes...` | In `test_snapshot_names.py` and `test_tools.py`, by printed names |
| `of_two_vms_behind_an_unknown_proxy_only_one_writes_with_open_by_name`, an expected failure, and the case `by name` of three tests in `test_migration.py` | Deleted with their trigger |
| `a_thawed_owner_neither_writes...`, `a_vm_started_twice_has_one_writer_for_good` | The old client's own name is refused. `disk info` lists no `former` client, which was a pin |
| `a_disk_in_use_is_taken_only_by_force`, `a_migration_that_qemu_cancels...`, `only_an_operator_accepts_a_loss`, `rename_keeps_data_and_snapshots`, and three tests of a disk that stays down in `test_restore.py` | Where a plain name was refused, `disk attach` is. So is the name that was printed before, if the test has one |
| `a_desktop_gets_back_in_where_its_attachment_has_ended` | The test's own idle names are left, where no client was |
| `nbdinfo_sees_every_feature` | The list lacks the disk |
| `remote_vms_of_one_machine_are_told_apart...` | A tool's name gets the advice `--token`. A plain one gets `disk attach` |
| Two tests that replace a snapshot under its reader | They force the removal, which is now refused otherwise |
| `a_vm_that_came_by_a_plain_name_keeps_its_disk` | New: from 0.8.4, through a rolling upgrade |

No stored cluster in `tests/fixtures` holds a configuration, and their test already attached.
