# A snapshot's reader shed its limit by reconnecting

**Found by** an independent test of the limits on snapshots' readers, by a model.

**How it showed.** With `--disk-bandwidth 1M` and a new connection for each read of 1 MiB, a snapshot gave 18.5 MiB/s, and its disk 1.1.

**Cause.** A request of any size passes while nothing is owed, and the next one waits. The allowance went with its last connection, and its debt with it.

**Fix.** The host keeps an allowance until it has no connection and owes nothing.

**Not chosen.** Keeping it for a fixed time. One large read under a low limit can owe more than any such time.

**Cost.** Such an allowance stays in memory until a later snapshot is opened.

**Test.** `test_a_new_connection_waits_for_what_the_last_one_read`.
