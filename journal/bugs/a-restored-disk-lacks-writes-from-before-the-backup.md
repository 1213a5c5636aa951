# A restored disk silently lacked writes from before the backup

**Found by.** Independent tests of the control plane and of the operator's tools, by models.

**How it showed.** A disk that was attached during the backup read older bytes once the logs had been reused. No loss was shown.

**Cause.** A takeover took the absence of records for proof that there had been none. The logs had released them after the backup.

**Fix.** For an open epoch from before a leap, a log vouches only if it has the next record and every chunk since, or has never
given up a chunk. Without enough of those the disk stays down for `accept-loss`.

**Cost.** It cannot tell an idle disk from one whose tail is gone, so on logs that have turned over every disk that was attached
needs `accept-loss`. A log that was replaced since the backup vouched wrongly at first; it is now known by the id that the epoch
records.

**A log that was put back** to a copy from before the backup could vouch for a tail that it lacked, if the others had been
reused. Nothing on it shows that it is old. Now either every log of the epoch must vouch, or two that hold records of the tail.
Two of any kind would not do: the old copy and a quiet spare are two. Demanding all of them would shut nearly every attached disk, since a spare
seldom has the next record. The price is more `accept-loss` after a restore: for a disk with no tail once any of its logs has turned over, and for any disk that has lost a first choice.

**Test.** `tests/cluster/test_restore.py`: `test_a_disk_whose_logged_writes_were_released_stays_down` and
`test_logs_that_were_replaced_since_the_backup_vouch_for_nothing`. `test_a_log_that_was_put_back_does_not_vouch_after_a_restore[at once]` and
`History.AfterARestoreOneLogAloneVouchesForNoTail` fail without the second rule.

**Tried.** Asking only for the next record is not enough: chunks are freed out of order, so a later one may be gone.
