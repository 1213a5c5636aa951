# The backup from before an upgrade restored nothing

**Found by.** An independent test of upgrades, by a model.

**How it showed.** The changelog asked for a `metadata backup` before the upgrade. Half a minute after it, that backup gave back 0 of 48 MiB, and nothing had said so.

**Cause.** A backup names segments, and keeps none. The conversion to encrypted blocks moves them all.

**Fix.** The manual says what such a backup is worth, and to take one after the conversion. `metadata backup` notes itself in etcd before and after, and the cleaner marks that note before it deletes or converts anything.
`status` shows the note, and warns from a conversion until the next backup. At first it missed the conversion after `key replace`, as an independent test of keys, by a model, found.

**Not chosen.** Holding the last backup's segments. The conversion would need room for all data twice, and could not wipe the plain text. A warning at any deletion: a busy cluster would always have it.

**What is left.** A backup still restores only what the cleaner has left in place. The note does not know whether the backup named what was freed, or whether its file still exists.

**Tests.** `test_status_says_that_the_conversion_has_outdated_the_backup` and `test_status_says_when_data_has_been_freed_since_the_backup`.

**A fault of the fix.** The note went back with a restore, so `status` called the backup before the restored one whole, though all its data had been freed. A model found that by reading, and staged it.
Metadata that goes back now marks the note: `test_a_restore_does_not_make_an_earlier_backup_look_whole`.

**Why no backup can outlast a conversion.** It names the plain blocks, or those under the former key, by their places, and a conversion ends only when those are gone. Either it ends, or the backup still reads.
For ordinary cleaning there is no such proof. The last backup's segments could be held while the pool has room, and that has not been built.

**The note knows nothing of the logs.** A model took a backup while a write was only in the logs, and then filled those from another disk. `status` found no fault with the backup, but the restored disk stayed down for its lost write.
No fix has been tried. `test_status_says_when_the_logs_have_let_go_of_a_backups_writes` is expected to fail.
