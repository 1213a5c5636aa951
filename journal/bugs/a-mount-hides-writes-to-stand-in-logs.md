# A late mount hid acknowledged writes, and the disk opened without them

**Found by.** A model, while it fixed [the loss of pool data](a-log-that-is-mounted-late-loses-pool-data.md) from the same event.

**How it showed.** Nodes started before their logs' file system was mounted, and made new logs. A guest wrote. The real logs were
mounted, the host restarted too, and the disk opened with the bytes from before.

**Cause.** A takeover believes restarted members that a record is absent once all have answered and one is undamaged. The real logs
were undamaged, but they were not the ones that the epoch had used.

**Fix.** A log has an id, made from the secret that it draws when it is formatted. An epoch records each member's, and the answer of
another log counts as a damaged one's. With one such member the others prove the history. With two the disk stays down, and serves
again by itself once the hidden logs are back. The writes are then destaged, an orderly stop settles them, and the mount loses
nothing.

**Cost.** Five bytes for each member of an epoch, and a field in two replies. Such a disk stays down even if nothing was written,
since nobody can know that. Epochs that a host or a node of 0.3.0 took part in have no ids, and are judged as before.

**Test.** `tests/unit/host/both_copies_test.cc`: `WritesThatAMountHidesKeepTheDiskDownUntilTheyAreBack` fails without the fix.
`OneLateMountHidesNothing` and `AMountUnderARunningHostGivesNoOldBytes` hold the other side.

**Rejected.** Refusing a blank log beside a used pool: that is also a replaced log, which must recover unaided. Having the pool
remember its last log, and calling any other damaged: the real logs would then be no witnesses for their own epochs, and a late
mount with no writes would take every attached disk down.

**The cause, fixed later.** All that made the event survivable, and left its troubles: reads failed, a disk could not be detached, or stayed down
until the logs were swapped back and forth. They all come from a log that is made on the wrong file system. A blank log cannot tell that from a
replacement, but the mount can: a replaced device is mounted, and a late one is not. So a drive notes its mount points outside
them, and does not start while one is missing (`config::require_mounted`). It covers pools too. Test:
`test_a_node_makes_no_log_where_a_mount_would_hide_it`, which needs root. [What it cannot see](../../docs/drives.md#mounts) is left to the older defences.

Also rejected: reading /etc/fstab, which misses ZFS and mount units; a marker beside the log, which a new file system lacks too; and
refusing appends while the pool lacks its pins, which would stop all writes once two logs are truly lost.

Without systemd the note first lay beside the pool. An independent test of that fix, by a model, put log and pool on one late file system, and the
note was hidden with them. It now lies beside the configuration file.

## A blank log now waits for an operator

The note misses a bind mount, and a node that has nowhere to keep it. What was rejected above is the only rule that misses nothing, so it is now the rule, at the price of one
more command when a log is replaced. A drive whose log is blank, and whose pool the metadata lists, waits until the log is back or `node replace-log` has been run.

- The word is kept in the node's record, which its next registration replaces. So it serves once. A setting or a flag would stay, and let the next late mount through.
- The drive waits before it opens its pool, with neither file open. An open pool would go on reading the file that the mount then hides.
- A pool that the metadata does not list needs no word, or a crash between a new node's two formattings would.
- It does not wait for the cluster's level. After a power cut that may not be known yet, which is just when mounts are late. A manager of 0.6.0 lacks the command, so no log can be replaced on an upgraded node until the managers are upgraded.

The simulator's operator gives the word, and in half of its late mounts gives it wrongly, so the older defences are still tried.

**Tests.** `BothCopies.NodesWaitForALateMountAndSoItHidesNoWrite` and `AnOperatorsWordReplacesOneLog` fail without it. `test_a_node_waits_for_its_log_until_told_that_it_was_replaced` runs real processes.
