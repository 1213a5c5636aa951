# The fault tests that 0.9.0 changed

A model that wrote none of them read every change since 0.8.4 to an existing test in `tests/unit`, `tests/cluster`, `tests/sim/cluster`, `tests/sim/world` and `tests/rules/breaks`, and every change to the
unreleased line's own tests. A verdict is from reading unless it says that something ran. No fault was planted. The judges in `tests/promises` and `tests/sim/checker` are not covered here.

## Looser with no reason, and now strict again

Each passed in its strict form, so none had hidden a bug.

| Test | What had changed | Now |
|---|---|---|
| `MovedBlocks.AreNotTakenForLost…MovedTwice` | Its writes went to other blocks | As in 0.8.4 |
| `Takeover.ALogThatRestartsInTheMiddle…` | It killed the third host a second time, or else the only successor | As in 0.8.4 |
| `Store.NoticesEtcdGoingBackInTime` | Nothing checked that a wiped lone member does not start | It must not have started after 3 s. It used to exit, and now waits for a recovery |
| `Checking.ItFailsWhileABadRecord…` | Any other faults were allowed | Only those of the links that it cuts |
| `PutBackMetadata.*` | All ran with the nodes' copy, so none tried the notes alone, which guard an upgrade | `ClusterLevel.MetadataThatLacksTheLastCommand…` does, but opens no disk |
| `test_a_tenants_audit_log_names_no_other_tenant` | It had inherited a deleted neighbour's mark as an expected failure | An expectation again |
| The simulator's upgrades | With no plain writer, nothing converted plain blocks under faults | Three more seeds of `Cleaner.TwoThatCompeteAndDie…` do. Only managers die there, so this is still less |

## Looser, and left so

| Test | Why |
|---|---|
| `TrueRoom.APoolsIndexWaitsForAFileSystemThatCopiesOnWrite` | One of three file systems stays full, not all. In 0.8.4's form it **fails**: no index is written within its minute, since nothing is deleted until two nodes can add to their copies of the metadata. That is the copy's design. In 0.8.4 such a deletion waited for room too, one step later. All three are still full for 30 s, in which no pool may fail. [Since put back](bugs/full-file-systems-stopped-the-nodes-copy.md) |
| The tests that call `spare_metadata_copies` | Opening a disk needs writable pools. See stalled-pools-in-tests.md |
| `test_queued_writes_land_behind_a_reader…` | For the same reason its reader reconnects while the nodes are frozen, where it first opened |
| `FullStuckLogs.*`, which is new | It is expected to fail, and its break is gone: the logs' reserve was taken out again. See stuck-logs.md |
| `test_a_folder_that_was_put_back_serves_no_disk_unasked`, `test_a_folder_of_an_earlier_restore…` | An opening on old metadata may wait, where it had to fail. Neither accepts a byte before a recovery |
| `ThreeFullRacks.*` | They turn the kept room off, as guests could not store that much otherwise. A rebuild now comes before guests' room, and `KeptRoomOfRacks.*` runs with the default |
| `BucketTest`'s requests, from 6 to 11 and from 9 to 10 | A backup now checks what the bucket holds. The bounds on bytes are the same |
| libvirt's hand-written drives have error policies, and one case runs `allow-resume` | The hook refuses them otherwise, which `test_libvirt_refusals.py` checks |

## As strict, or gone with their mode

| Tests | Verdict |
|---|---|
| Expected failures of repair, libvirt, keys, backups and old metadata | They are expectations now. The renamed disk's test compares bytes at an empty site, which is stricter |
| The expected failures of a power cut, of two silent nodes of five, and of etcd's last member | Those waits have no sound cure. Tests check the wait, and the one command that ends it |
| Restores ported to `metadata recover` | The same assertions, after a forced recovery. Where an owner's write was lost, it must now be kept |
| Backups of the metadata, restores on members, `mending_versions_test.cc`, programs before 0.8.4, rotation, Vault | Their mode is gone |
| `KeyTableUnderFaultsTest` | The same faults and seeds, less the rotation |
| The drills, and the rules' breaks | No limit has changed. Four breaks went with their rules, and every other still applies |

## A wrong guess

A copy's sight has no `last_change`, so `Standing::contradicts` tells `Holder` no more than the lineage does. I expected an operator's own etcd, put back and brought up to its old revision by another client,
to replace the nodes' copy. It did not in 32 stagings, with and without a gap in the revisions, a slow etcd, a pause and a command meanwhile: `recover` always brought the last disk back.
The three tests of such an etcd now end with that recovery.

## Late changes

A second reader, who wrote none of them, read these and every other edit to a test up to 2ded453c. Nothing ran.

| Change | Verdict |
|---|---|
| The damaged leader's two tests wait for a line (dc4508a1) | As strict. Only a member that starts from its own disk writes it |
| `test_a_stream_outlives_its_host_and_a_node` (dc4508a1) | As strict after the kills, and its bound is halved. **Looser before them**: it has 120 s of tries, and writes of 4 MiB. A stream of smaller writes is held to a bound by `StraightWrites.*`, in virtual time and after a warm-up |
| `test_queued_writes_land_behind_a_reader…` (b6b94c0d) | The same fault, writes and assertions. It no longer covers a first opening, as said above |
| The judge of idle disks (06c24d06) | Stricter for a disk that has had a client. One that never had any may now be detached a minute after its name was printed, as promise 7a allows |
| Other edits | They add assertions, or move code |

| Fix | Verdict |
|---|---|
| A loop's end (6bc98fb6), watches (20b41ef2) | No mistake found |
| libvirt (b241c493) | None that loses data. `follow_restarts` borrows the configuration on a detached thread, so a service that is failing could crash as it exits |
| A standby's lost layer (73a68228) | None. At worst it copies the whole disk |
| Restores (ecace15d) | **One, since mended, with a test that failed first.** `newest_with_name` clears the removals that `newest_claimed` needs. So at a site that has removed its rehearsal's copy, `backup restore DISK` takes that old copy and does not ask for `--site`. A tenant's restore and a promotion do ask |
