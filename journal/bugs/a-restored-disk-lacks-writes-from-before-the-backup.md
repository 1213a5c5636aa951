# A restored disk silently lacked writes from before the backup

**Found by.** Independent tests of the control plane and of the operator's tools, by models.

**How it showed.** A disk that was attached during the backup read older bytes once the logs had been reused. No loss was shown.

**Cause.** A takeover took the absence of records for proof that there had been none. The logs had released them after the backup.

**Fix.** For an open epoch from before a leap, a log vouches only if it has the next record and every chunk since, or has never
given up a chunk. Without enough of those the disk stays down for `accept-loss`.

**Cost.** It cannot tell an idle disk from one whose tail is gone, so on logs that have turned over every disk that was attached
needs `accept-loss`. A log that was replaced since the backup vouched wrongly at first; it is now known by the id that the epoch
records.

**Still open.** A log that is put back to a copy from before the backup can vouch for a tail that it lacks, if the others have been
reused. Nothing on it shows that it is old. Doubting any one log would shut every attached disk after the loss of one node.

**Test.** `tests/cluster/test_restore.py`: `test_a_disk_whose_logged_writes_were_released_stays_down` and
`test_logs_that_were_replaced_since_the_backup_vouch_for_nothing`. `test_a_log_that_was_put_back_does_not_vouch_after_a_restore` is
expected to fail.

**Tried.** Asking only for the next record is not enough: chunks are freed out of order, so a later one may be gone.
