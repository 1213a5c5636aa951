# A restored disk silently lacked writes from before the backup

**Found by.** Independent tests of the control plane and of the operator's tools, by models.

**How it showed.** A disk that was attached during the backup read older bytes once the logs had been reused. No loss was shown.

**Cause.** A takeover took the absence of records for proof that there had been none. The logs had released them after the backup.

**Fix.** For an open epoch from before a leap, a log vouches only if it has the next record and every chunk since, or has never
given up a chunk. Without enough of those the disk stays down for `accept-loss`.

**Cost.** It cannot tell an idle disk from one whose tail is gone, so on logs that have turned over every disk that was attached
needs `accept-loss`. Logs that were replaced since the backup, and are still in their first chunk, vouch wrongly.

**Test.** `tests/cluster/test_restore.py`: `test_a_disk_whose_logged_writes_were_released_stays_down`.

**Tried.** Asking only for the next record is not enough: chunks are freed out of order, so a later one may be gone.
